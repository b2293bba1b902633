# A followed `xml` value, cast to text, lost its declaration (open: now refused)

**How it showed.** A tester who had not written the code compared `length(doc::text)` with PostgreSQL's, for a document that starts with `<?xml version="1.0" encoding="UTF-8"?>`. The same tester saw commas in the text of an array of `box`, where PostgreSQL has semicolons.

**Cause.** Freshet holds what the type's output function gives, and that drops such a declaration. PostgreSQL's cast gives the stored text.

**Looked into.** Logical decoding sends a value through the output or the send function, and for `xml` both drop the declaration. Nothing in what is left shows whether there was one, so no value can be spared.
Reading each changed row from the server would give a later value than the change had, and none for a row that is gone.

**Tried.** Three documents that differ only in their declarations have texts of 8, 46 and 29 characters in PostgreSQL 18. Read from a `pgoutput` slot, their values were the same bytes, in text and in binary form,
with `client_encoding` UTF8 and LATIN1. In binary with LATIN1 all three get one declaration that the server makes up. So nothing that reads the stream can give the cast's answer.

Reading each changed row back was tried too, with a small reader beside PostgreSQL 18 that polled its slot every 20 ms. It found all of 400 inserted rows. Of a row that was updated every 5 ms it found 44 versions in 400, and of a queue's
rows 47. Each miss would cost the whole source its moments, for a cast that no view may have. The declarations are in the server's physical log, but a decoder of that was not built.

What does work is a cast on the server. With `GENERATED ALWAYS AS (doc::text) STORED` and `publish_generated_columns = stored`, Freshet gave 8, 46 and 29, from the snapshot, and 46 for a row from the stream.
That changes the user's table, so Freshet can't do it for them. The manual offers it.

**Now.** The casts from `xml` to `text`, `varchar` and `char`, and `quote_literal` and `quote_nullable`, which use them, give `0A000`. `concat(doc)` gives the same text on both.
Arrays with another delimiter [have their text](array-of-followed-boxes-has-no-text.md).

**Test.** `FollowedBindingTest.aTextThatIsNotTheServersIsRefused`, seen failing without the refusal. The script stays open, since the manual offered that cast.

**Cost.** A stored view with such a cast fails with `55000` after the upgrade, even if no document has a declaration. One more stored field.
