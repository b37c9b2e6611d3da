# N88: an older release restored a newer backup

**Found by** an independent test of operator tools, by a model.

**Symptom.** 0.3.0 restored a backup of 0.4.0 and dropped its new fields. With skipped round numbers, `recover` then ran out of memory.

**Cause.** `backup restore` checked no feature version.

**Fix.** It does now. A backup of feature version 5 has another prefix, so 0.4.0 and earlier refuse it. Backups that 0.4.0 writes cannot be protected
from 0.3.0.

**Test.** `test_backup_of_a_later_release_is_not_restored` in tests/test_upgrade.py.

**Cost.** It needs a new client for `backup create`.
