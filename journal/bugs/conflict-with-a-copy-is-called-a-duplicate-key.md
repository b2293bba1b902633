# A conflict with a COPY was called a duplicate key

**How it showed.** A block copied a key in, and another client inserted it. The block's next `INSERT` of a free key, or its `SELECT`, got `23505`, even if the `COPY` had been rolled back to a savepoint.
A tester who had not written the code found it, with no fault. `COMMIT` and a second `COPY` got it too.

**Cause.** A `COPY` is sent in pieces, and a statement that stands alone must not conflict. So the primary passed on a piece's own error when it ran the piece again, whatever the client was waiting for by then.

**Fix.** The primary marks such a duplicate key in its detail (`LostKey`), also where it gives up a kept workspace. The gateway, which knows where statements end, makes it `40001` once a second statement has started, and at a block's `COMMIT`.
A load at the edge of a stretch that was rolled back, as one that failed always is, gives `40001` at the primary.

**Rejected.** The primary can't decide alone: two `COPY`s look like one, and a long history is sent again without the statement that follows it. A new field would have changed the protocol's format.

**Test.** `CopyRacesTest`, of which five cases were seen failing without the fix, and `promise/conflict-with-a-copy-is-called-a-duplicate-key`.

**Cost.** A long `COPY` that is not its transaction's first statement gets `40001` if it loses a key while it runs, where it got `23505`.
