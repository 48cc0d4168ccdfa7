# The capability `import` could expire the UUIDs of the next day

**Found by** a model tester of access control (`import_capability_expires_future_keys`). After one request to each partition, every new UUID key failed with `key_expired`.

**Cause.** The command supplies the floor, so that one wrong clock does not set it. A primary limited it to a day ahead, for every principal.

**Fix.** A floor of over two minutes ahead needs `admin`. An import asks for one minute at most, and the other is for a primary whose clock is behind. Lowering the floor silently would let imported keys commit again.

**Test.** `import_cannot_expire_the_keys_of_the_next_day`.

**Cost.** Beside a clock that is one to two minutes behind, an import needs the admin token.
