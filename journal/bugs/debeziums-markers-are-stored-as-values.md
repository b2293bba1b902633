# Debezium's infinities and placeholders were stored as values

**Found by** a model testing Kafka sources, with a real Debezium.

**How it showed.** `infinity` became a day in the year 294247. An update of another column replaced a long `hstore` or `date[]` with the placeholder.

**Cause.** The constants were unknown, and the placeholder was not looked for in a JSON string, nor among dates.

**Fix.** All forms were taken from Debezium's source: three pairs of infinities, and each placeholder, also as Base64 and hexadecimal. Dates outside the years 1 to 9999 and the time 24:00 were bad records, and are now read too.

**Test.** `RecordDecoderTest`, `wrong/debeziums-infinity-becomes-a-day-in-the-year-294247.py` and `wrong/debeziums-placeholder-replaces-an-hstore-or-an-array-of-dates.py`.

**Cost.** None.

**A second round.** The source that was read is that of the newest release. A model that ran the converters of 3.3.1 and 3.7.1 found three more pairs (`wrong/debeziums-other-infinities-become-days-in-the-year-294247.py`), which are known now too.
