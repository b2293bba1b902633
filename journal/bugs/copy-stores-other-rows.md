# COPY stored other rows than PostgreSQL

| input | what happened | now |
| --- | --- | --- |
| `HEADER`, and an empty first line | It was skipped as an empty row, and the first row of data was dropped as the header | Refused, unless the next line names the columns |
| a byte that `ENCODING` lacks | `new String` stored U+FFFD | `22P05`, with the line |
| a last `\.` in CSV of one column | Taken for the end. PostgreSQL 17 does so, and 18 takes it for data | Refused if it would be a valid row |

Taking the empty line for the header, as PostgreSQL does, would store a spreadsheet's real header as a row. So both ambiguous
forms get a message that names the cause.

**Test:** `CopyLoaderTest`. **Cost:** the two refusals.
