# Regular expressions

## The problem

Patterns were translated for RE2/J. It finds PostgreSQL's whole match, but divides it among groups by Perl's rules: four of
PostgreSQL's regression queries had other groups, `\s` lacked the vertical tab, and some 60 were refused for lookaround, back
references or options. `SUBSTRING ... SIMILAR` can't be written for it at all, since it needs a part that is as short as possible.

## Options

| | Groups | Lookaround, back references | Time |
| --- | --- | --- | --- |
| RE2/J, refusing ambiguous patterns | Right where accepted, but `(.*)-(.*)` is ambiguous | No | Linear |
| `java.util.regex` | Perl's | Yes | Exponential, and it overflows the stack |
| Our own automaton | PostgreSQL's | Yes | Linear to find a match, but for back references |

Only the third was built. It finds the whole match by following all paths at once. It then divides the match from the outside in: one
backward scan gives the places from which the later parts can finish, and each part takes the longest or shortest of those.
A lookahead is one backward scan of the text, kept as a set of places.

For 500,000 strings of 50 characters, best of three on a machine that was busy with other work, less 120 to 160 ms to make them:

| | RE2/J | Ours |
| --- | --- | --- |
| `~ '^[a-z0-9.]+@example7\.com'` | 410 ms | 410 ms |
| `~* 'ordered 13\|refund'` | 1,170 ms | 300 ms |
| `substring(s FROM '@(\w+)\.')` | 620 ms | 770 ms |
| `regexp_replace(s, '\d+', '#', 'g')` | 820 ms | 330 ms |

## What random patterns showed

Of 135,000 random patterns, one differed: a repeat of groups that can only be empty, with `(\y\Y){0,2}?` in it. We have not
found out why. Before that, three in 6,000 with back references had differed, and we had been right: after a failed candidate,
PostgreSQL doesn't try the very end of the text. Its own regression test expects that, so we do the same.
