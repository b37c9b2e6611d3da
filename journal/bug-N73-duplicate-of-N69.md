# N73: a duplicate of N69

See [N69](bug-N69-revoked-after-acceptance.md).
