# N650: concurrent panics truncated a log line (fixed)

**Symptom.** A run of the fault harness reported an unexplained panic of an aggregator. Its log line ended in the middle of the source location, and the first line of the next start followed without a line break.

**Cause.** An injected panic hit two threads at once. The panic hook printed with `eprintln!`, which makes one `write` for each part of the message. The first thread's abort ended the process between two writes of the second, before the text that names the failpoint.

**Fix.** The hook formats the message and writes it once.

**Test.** None forces the race. The harness reports each panic whose message names no failpoint.
