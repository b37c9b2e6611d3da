# N927: Three gaps between archives, fetched files and later saves

**Found by** a review of the fixes of N813 and N833, by a model.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| The archive of a round without files kept the cluster's current ones | It counted as any file of tensors | It needs `--files`, `--keep-files` or `--no-files` | `test_archive_without_files_keeps_no_files_unasked` |
| A `fetch` over archived weights with the same values left their manifest, so their publish was refused | The comparison ignored an archive's entries | They are a difference | `test_fetch_over_archived_weights_leaves_no_archive` |
| A later save named `*.model`, in an unknown format, passed at any size | The name is that of a vocabulary | The file must also start like one of SentencePiece | `test_later_file_named_like_a_vocabulary_is_refused_for_other_content` |

**Cost.** None beyond the first refusal.
