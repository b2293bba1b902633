# Who owns the hold

## The problem

Five bugs had one cause. The hold's functions ran as their installer, and its schema was given to the source's role so that `DROP SOURCE` could remove it. But a function finds the gate by name, which takes the use of the schema. Each fix
([one](bugs/hold-failed-commits-once-its-owner-changed.md), [another](bugs/hold-keeps-a-former-owner-from-being-dropped.md)) chose between the two needs, and left three scripts failing:
`hold-has-no-effect-after-its-owner-changes`, `drop-source-leaves-a-hold-that-it-used-to-remove` and `hold-keeps-a-former-owner-before-postgres-18`.

## Options

Only the last was built.

| Design | |
| --- | --- |
| The source's role owns everything | Whoever owns a trigger's function can replace it, and run code as each writer. A role that may only read would get that. |
| Lock by oid, with no name: `pg_sequence_last_value` keeps a weak lock on its sequence | Any role could take that lock, and the strong one needs `ALTER SEQUENCE`, which writes to the catalog. |
| Grant the use of the schema to the installer | A grant doesn't follow `REASSIGN OWNED`, and keeps its role from being dropped. |
| **The installer owns everything, and the source's role removes it through a function that runs as the owner** | Ownership moves as one. |

On 16 and 17, `pg_dump` reads a sequence by name, so every table's owner had a grant on the schema. The sequence now has a second schema there, open to all. Triggers refer to it by oid, so `INSTALL HOLD` can move an existing one.

## An installation that fails

The hold counted as installed once `take()` existed, and that was made before the triggers. A role with `CREATE` and without `TRIGGER` got an error, and left `hold = true` with nothing held.
Now the privileges are checked first, `take()` comes last, and a first installation that fails removes what it made.

## A hold with two owners

A superuser could extend another role's hold to a table on which that role has no `TRIGGER`. That function stayed the superuser's, and if it then passed to a third role, the table's commits went on without the hold.
Reading for that showed worse: the trigger's condition calls a function of the first role's, as each writer.

`INSTALL HOLD` now takes such a hold over, so there is again one owner. It does the same when it finds a trigger's function that has passed to another role. That is one transaction, which makes the gate and every body anew.
`HoldTest.aHoldThatItsOwnerCouldNotExtendIsTakenOverAndThenMovesAsOne` shows both. At first it removed the hold and installed another, so a busy table could leave none, as a model testing it found (`promise/failed-install-hold-removes-the-hold-that-worked`).

An earlier try took such a function back as it was. That made the other role's body run as the superuser, as a model testing it found (`security/installing-the-hold-gives-a-roles-function-to-a-superuser`).

## What is left

The takeover stands if the statement then fails on a busy table. In the other order, the first owner would run code as the writers of the tables that it had reached.
A gate of release 0.2.0 is a table, and keeps its grants until `REMOVE HOLD`.
