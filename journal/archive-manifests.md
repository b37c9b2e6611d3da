# Tying the objects of an archive together

S3 changes one key at a time, and a round has up to three objects. [N813](bugs/N813-archive-objects-of-two-rounds.md) and [N814](bugs/N814-archive-without-state-or-step-count.md)
showed three ways in which they came apart. No option was timed, because none reads or writes more tensor data except the second.

| Option | Outcome |
|---|---|
| The sidecars' digests in the weights' S3 user metadata | Not built. A downloaded archive, which `model publish` also takes, loses them |
| The weights' digest in the files' object, as in the state's | Not built. It needs a third read of the weights, and shows neither a missing sidecar nor a stale one beside equal weights |
| One object for all | Not built. The weights would no longer load as a model |
| The same manifest in the safetensors metadata of every object | Chosen |

The manifest has an ID, which hashes all three contents and the learning-rate step count, and the list of sidecars. The ID is also each object's identity in the store,
so two commands share an object only if they write the same round. The objects are completed in one order. A command that meets another ID can therefore never be completed
by anyone, and may delete what it has completed.

The ID leaves out the number of Adam steps, which the client counts from round records that can expire.

Objects that an earlier release archived are compared by their old identity, and get the missing ones in the old format. So a repeated `archive` repairs an archive that
lost its files. A files object with a manifest beside such weights is an interrupted overwrite, and is refused.
