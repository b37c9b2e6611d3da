# N891: Valid responses of a store or a proxy ended a command

**Found by** an independent test of the client, by a model, on mocks.

**Symptom.** `archive` exited 5 and left 30 incomplete uploads if the store's XML had no namespace. Every command exited 5 if a proxy sent a 1xx response before its 200.

**Cause.** rusty-s3's parsers require the namespace, and the tunnel took the first response as final.

**Fix.** Both documents are parsed with quick-xml, like the error document. Interim responses are skipped.

**Cost.** None.

**Test.** `test_responses_need_no_xml_namespace` in tests/test_archive_sidecars.py, and `skip_interim_responses` in crates/transport/src/proxy.rs.
