# N270: `archive` copied hidden rounds

**Found by** a review of the product, by a model.

**Symptom.** Under differential privacy, `archive --follow` wrote each mean without its noise to the store, where it outlasted its deletion.

**Cause.** The command has an operator's profile, and never read the round's flag.

**Fix.** The follower skips a hidden round and records it, so that retention does not wait. Without `--round`, a single `archive` refuses a hidden latest round.

**The other paths**, from reading the code:

| Path | Result |
|---|---|
| A site's download, by number, latest or `--after` | Refused or skipped by the leader |
| An aggregator or a cache | Needs the sum's name or secret, which only a download's reply has |
| The reference of a compressed download or upload | Never a hidden round |
| A receipt | Has no digest of the result |
| A rollback | Is hidden too |
| An optimizer round with a hidden base | Its result was readable, and is the base plus a step that sites can know. Refused from feature version 7 |
| An operator's `fetch` | Unchanged. Skipping the round would silently give an older one to a program that adds the noise |

**Test.** python/tests/test_hidden_rounds.py.

**Limits.** A follower of an earlier release still copies hidden rounds. Hiding a round after its commit recalls nothing.
