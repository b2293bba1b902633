# Binary subscribers shared a header

**How it showed.** With several clients of `COPY (SUBSCRIBE v) TO STDOUT (FORMAT binary)`, the file's header was missing or came in the middle, and psycopg failed. A tester who had not written the code found it with a script.

**Cause.** Each encoder put the header before the first row that it encoded, but encoded updates are shared between subscribers.

**Fix.** The shared bytes have no header. Each stream puts its own into its first message as it writes that.

**Test.** `BinarySubscribersTest`. **Cost.** None.
