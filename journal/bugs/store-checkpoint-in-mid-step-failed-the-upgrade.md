# A store's checkpoint from the middle of a step could not be opened

**How it showed.** Before it was released, streaming of steps took the count of pieces out of `Staging.Mark`. That record is also in a store's checkpoint, but only in one
that is taken while a big step is staged. After an upgrade from 0.3.0 such stores ended at every start (`store-checkpoint-in-mid-step-fails-the-upgrade`).

**The kind.** Nothing marks a record as stored, and a kept folder holds only the records that its run happened to write. `KeptFolderTest` passed.

**Fix.** The checkpoint has its own `SavedMark`, with the old fields. `ReleasedShapesTest` walks every type that format 4 could store, about 300, and compares it with
the type that reads it now, by place and tag. It doesn't see a change of meaning, or bytes that are written without the codec.
