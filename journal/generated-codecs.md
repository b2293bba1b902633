# Generated codecs

## The problem

At 12,000 commits a second, encoding and decoding took a fifth of the `shipments` primary's loop and a tenth of a gateway's loops for commits (async-profiler, one run).
Each field of a record cost a call through a method handle that was no constant, a box, and two calls that the compiler could not resolve.

## Options

| option | why, or why not |
| --- | --- |
| Write the five busy messages by hand | The format would be written twice. |
| Compose one method handle for each record | Each new combination spins classes, on a node that is still cold. Not built. |
| A chain of records, which the compiler folds | It inlines recursion only once. Not built. |
| **One hidden class for each record, made at its first use** | It only passes fields to their shapes, which are its constants. The format stays in the shapes, and the bytes are unchanged. |

## What it gained

Encoding requests went from 5.4% to 2.5% of a gateway's loops for commits, in one profile each. The primary's share was not compared. Lists and choices still
make a call that isn't resolved for each element.
