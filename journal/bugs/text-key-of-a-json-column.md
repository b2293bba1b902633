# A text key of a JSON column became Base64

**Found by** a model testing the clients and connectors.

**How it showed.** Under `key_format = 'text'`, a `jsonb` key held a string with the Base64 of the key.

**Cause.** Keys and `key_column` had two conversions, and only one knew JSON columns.

**Fix.** Both use the same.

**Test.** `RecordDecoderTest`, and `wrong/text-key-of-a-jsonb-column-becomes-base64.py`.

**Cost.** Such a table of 0.5.0 has to be made again.
