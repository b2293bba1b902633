# `to_number` and `to_char` differed from PostgreSQL on some templates

**How it showed.** A tester of clients left it as a lead, and random templates on both servers confirmed it. `to_number('1,234.56', 'FM9,999.99')` gave 1234.56 where PostgreSQL gives 1234.5,
and `to_char(-3, '9.MI')` gave `3-` for its `3`. Release 0.2.0 has it too.

**Cause.** Once a text fitted its template, `to_number` took all its digits. PostgreSQL moves on at each part of the template whether or not the text has that part, so it can pass over a digit or a sign.
Its `to_char` ends at the first place for which it has no character, and it refuses a second `S`.

**Fix.** `NumberReading` walks the template as PostgreSQL does, and `NumberTemplate` ends its text at the same place. Text in which that walk finds no digit, or too many, is refused with `0A000`.

**Attempts that failed.** The first refused all text that PostgreSQL reads differently, which took away plain uses of `FM` with a comma. Another moved the trailing sign to the template's last place, which lost it for a `float4` with fewer digits than places.

**Test.** `sessions.sql`, which `SessionsTest` sends to both servers, and `testing/bugs/sql/number-templates-differ.sql`, in which three of those four statements differed before.
Of 21,538 random calls afterwards, none differed, 15,230 agreed and the rest were refused. Release 0.2.0 refuses all but 41 of those too, and answers 39 of the 41 wrongly.

**Cost.** Not timed. The other two, such as `to_number(' 0.000', 'FM9 0D900')`, were right and are now refused.
