# A followed `xml` value, cast to text, lost its declaration (open: now refused)

**How it showed.** A tester who had not written the code compared `length(doc::text)` with PostgreSQL's, for a document that starts with `<?xml version="1.0" encoding="UTF-8"?>`. The same tester saw commas in the text of an array of `box`, where PostgreSQL has semicolons.

**Cause.** Freshet holds what the type's output function gives, and that drops such a declaration. PostgreSQL's cast gives the stored text.

**Looked into.** Logical decoding sends a value through the output or the send function, and for `xml` both drop the declaration. Nothing in what is left shows whether there was one, so no value can be spared.
Reading each changed row from the server would give a later value than the change had. Nothing was built.

**Now.** The casts from `xml` to `text`, `varchar` and `char`, and `quote_literal` and `quote_nullable`, which use them, give `0A000`. `concat(doc)` gives the same text on both.
So does the text of an array whose type has another delimiter. Clients still get such an array as a `text[]`, with commas.

**Test.** `FollowedBindingTest.aTextThatIsNotTheServersIsRefused`, seen failing without the refusal. The script stays open, since the manual offered that cast.

**Cost.** A stored view with such a cast fails with `55000` after the upgrade, even if no document has a declaration. One more stored field.
