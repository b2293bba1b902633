# Expressions: interpreted over column batches, or generated bytecode

## The problem

Every commit meets dozens of filters. An interpreter over columns pays for a vector of results at each node, and
generated code for a class, and its compilation, in every range of every worker.

## What we built

"Generate bytecode for filters" compiles a filter's comparisons of integers, times and text, with their ANDs and ORs, into
one loop with the JDK's class-file API. That covers most of Lumen's filters. It passed the same comparison with
PostgreSQL. Projections and function calls stayed interpreted.

Microseconds for each commit, from `query/dataflow/benchmark Lumen 0.1 1` on a shared 8-core virtual machine. The first three
pairs ran one after the other, and the last three side by side.

| | 1 | 2 | 3 | 4 | 5 | 6 | mean |
| --- | --- | --- | --- | --- | --- | --- | --- |
| interpreted | 21.2 | 25.4 | 22.0 | 23.3 | 21.3 | 20.3 | 22.2 |
| bytecode | 24.5 | 24.9 | 17.1 | 21.6 | 21.6 | 17.4 | 21.2 |

The difference is within the machine's noise. A profile bounds it better: at full size, filters take 4.7% of the
dataflow's time and projections 1.6%, including the gathering of their columns, which bytecode needs too. Most of the
rest waits for memory in hash tables and trees.

## The choice

The interpreter. The most that could be gained is a few percent of the workers' CPU, for a second implementation of every
function. We had expected filters to matter more, but most of them are gone before they run: `region = 'r07'` in 24 views
is one hash lookup, and an update that doesn't touch a filter's columns never reaches it.
