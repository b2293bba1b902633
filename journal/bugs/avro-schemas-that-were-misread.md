# Some Avro schemas were misread or refused

**Found by** a model testing Kafka sources.

**How it showed.** A decimal whose scale was a string, or only in Kafka Connect's notation, was 1234 for 12.34. A hyphen in a namespace, or an alias in another case, made every record bad. A default that is no number stalled the source.

**Cause.** An unreadable scale was taken for 0. Names were validated, though they play no part in reading. An alias counted as a second field.

**Fix.** Both notations of the scale are read, and any other makes the record bad. Names are not validated. An alias claims no column that its field has.

**Test.** `RecordDecoderTest`, `KafkaFormatsTest`, `wrong/avro-decimal-whose-scale-is-a-string-is-a-hundred-times-too-big.py` and the two `promise/avro-*.py`.

**Cost.** None.

**Also shown by** `promise/avro-field-whose-alias-differs-in-case-makes-every-record-bad` and `promise/avro-schema-with-a-hyphen-in-its-namespace-makes-every-record-bad`.
