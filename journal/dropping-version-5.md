# Dropping cluster version 5

**Problem.** 0.4.1 spoke versions 5 and 6, and mended bugs of version 5 where it could without a new message. That took about 75 branches, a roll call in the controller, a wait for lagging users of functions,
and a second kind of trade. 16 bug scripts were about that window alone, and two of its bugs could not be fixed at all.

**Decision.** 0.5.0 speaks 6 and 7. Until a raise, what is new is refused and nothing is mended. The change removed 610 lines of product and added 206, most of those reformatted.

## What becomes of a cluster at version 5

| Option | Verdict |
| --- | --- |
| Refuse it, and send users through 0.4.1 | Data of every release must open in every later one. |
| Convert at start to 6, and wait for a raise | Nothing could go back to 0.4.0 anyway, and users would run without this release's fixes until they found the command. |
| Keep computing views of version 5, and replace only those whose plans change | Quicker for users, but the binder and the operators would keep version 5's meanings for ever. |
| **Convert at start, raise to the newest, and replace every view** | Chosen. It is the path of formats 2 to 4, so it needed three small rules and no new code for views. |

## Traps

- **A command would have ended a running 0.4.0.** A link opens with a mark for each version above 5, and a node that can't speak it stops. With an oldest version of 6, even `freshet status` sends one.
  So a command whose cluster file is older first asks at the file's version, and refuses if an old node answers. A node of this build closes such a link, which counts as no answer.
- **Only formats 2 to 4 are read by their release's rules.** The old code marked every converted controller folder as undecided, which for format 5 would have asked for rules that don't exist.
  A folder that 0.4.1 left undecided stays so.
- **A wrong guess:** that sinks, plain views and functions would break on the renewal of hidden views, which had only ever run for releases that had none of them. The 21 scripts that start from 0.4.0 gave the same verdicts as before.
