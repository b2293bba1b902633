# Rows are turned to JSON too early

**How it showed.** `jsonb_agg(DISTINCT row)` kept `'1 day'` and `'24 hours'` apart, and sorted by the JSON. `array_agg(DISTINCT
row)` failed. `json_agg(row_to_json(row))` had line feeds.

**Cause.** A row has no type of its own, so it became JSON before `DISTINCT` compared it. `row_to_json` gave back the very row.

**Fix.** A distinct list of rows or arrays is sorted by their own fields, and tells them apart by that order alone. `row_to_json`
gives a value that is not taken for a row.

**Test.** Lines of `answers.sql`.
