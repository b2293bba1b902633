# Small records that unpack to much stopped capture

**Found by** a model testing Kafka sources.

**How it showed.** A backlog of very compressible records ended all three capture nodes for lack of memory. One record with 20,000 times `1e131071` stalled its source for over 90 s.

**Cause.** A poll was bounded by a count of records, and a row's size was checked only once it was whole.

**Fix.** A fetch is unpacked only as far as there is room, headers included, and big records are decoded side by side. An array is refused as soon as it has passed the limit of a row.

**Test.** `UnpackerTest`, `RecordDecoderTest`, `crash/compressed-backlog-kills-the-capture-nodes.py` and `hang/record-of-big-exponents-stalls-its-source.py`.

**Cost.** An array's elements are encoded once more, to be counted.
