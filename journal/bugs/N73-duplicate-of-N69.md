# N73: a duplicate of N69

See [N69](N69-revoked-after-acceptance.md).
