# A flipped bit in a map's manifest opened an earlier state

Also `one-flipped-bit-in-a-stores-manifest-empties-part-of-a-view` and `one-flipped-bit-in-a-stores-manifest-stalls-its-views`.

**How it showed.** A voter lost its last spills without a warning, or a store's spill never ended.

**Cause.** A checkpoint or a copy of a map copies the live manifest, which RocksDB had not read since it wrote it. Our checksum was taken
of the copy, damage included. RocksDB takes a record that runs past the file's end for a torn write, and spins on a bad type in an empty record.

**Fix.** `RocksManifest` checks every fragment's CRC and type, and that the file ends with a record, when a map is copied or saved and before
a saved one is opened. Damage in a live manifest stops the node, as any damage in a map does. A saved one is refused, and fetched again.

**Test.** `RocksFilesTest`, which also flips every bit of a manifest.
It was seen failing with the fix undone.

**Cost.** Reading a manifest, of about 1 MB at most, for each copy, save and opening.
