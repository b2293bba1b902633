# Export from what the binder found

0.4.0 wrote a stored query out by patching its text. Regular expressions guessed whether it had a `*`, whether a new column could hide a name, and where
a qualifier stood. That was a second resolver of names, and a model testing the operator's tools found six ways in which it disagreed with the first.
One [showed a role a column](bugs/exported-view-gains-a-column-that-it-hid.md) that its view hid.

**The rule now.** Exported text binds to the stored meaning, or the export leaves the view out, names it and fails.
Whatever names that view is left out too, so that the rest can be run. The first version missed that, as a model testing the operator's tools saw by reading.

| Option | Outcome |
| --- | --- |
| More patterns | No. Each of the six bugs was a case that a pattern had not foreseen |
| Print the plan as SQL | No. Subqueries are joins by then, and nobody would know their own view |
| Print the syntax tree | No. It loses comments and layout, and needs a printer for the whole grammar |
| A subquery in each changed table's place, as before | No. It has no key and no whole row, and its plan differs from the stored one, so it can't be checked |
| **Edit the text where the binder says** | Taken |

The stored query is bound as it would be for a new plan, while a `Transcript` hears what each part means. The parser notes where each part stands, in a
table beside the tree, so the tree's equality is unchanged. `Respelling` and `FromSpellings` then edit only what would mean something else today:

- A relation whose columns have changed gets an alias with a list. That gives old names to renamed columns and harmless ones to new columns, and keeps its key.
- A star over such a relation is written out, and a `NATURAL` join gets `USING`.
- A dropped column that the query names but doesn't need becomes a constant. It is not NULL, since the query may test a `NOT NULL` column for that.
- Labels, types, functions and fixed times get today's spelling, and a result whose name would change gets an alias.
- Arguments of an overloaded function are cast. Two functions that no call can tell apart, because of a default, are made under other names and renamed last.
- A `WITH` query or a branch that nothing needs, and that names what is gone, is emptied.

The result is then bound afresh, a day later, and must give the very same names, plan, order and session calls.

**What the generated test found** (`ExportTest`), all in the first version and all reported by that check and not as wrong rows:

- Subqueries that are written alike are bound once, so the second got no edits. Then each got edits with other made-up names, and they were no longer alike.
- I first kept `NATURAL` and hid new columns from it. A replaced input with its columns in another order then changed the order of the condition.
- Two bugs of 0.4.0 besides: a view that names another only in an unread `WITH` could be made before it, and a column that was dropped and added again
  [took the place of the old one](bugs/added-column-stands-for-a-dropped-namesake.md).

**Cost.** Longer text for views whose inputs have changed. `pg_get_viewdef` and `freshet.views.definition` use the same text without the check, so each
now binds its view, off the gateway's loop. An export fails where it used to print a view that could not be made.
