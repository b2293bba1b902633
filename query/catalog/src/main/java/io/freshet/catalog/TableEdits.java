package io.freshet.catalog;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Datum;
import io.freshet.plan.ColumnUse;
import io.freshet.plan.Plan;
import io.freshet.plan.TableDef;
import io.freshet.plan.TableNotes;

/** The part of a {@link CatalogEdit} that is about tables. */
final class TableEdits {
    private final Catalog next;
    private final CatalogEdit edit;

    TableEdits(Catalog next, CatalogEdit edit) {
        this.next = next;
        this.edit = edit;
    }

    void create(TableDef table) {
        if (next.table(table.id()).isPresent()) {
            return;
        }
        if (!next.sources.contains(table.source())) {
            throw new SqlException(SqlState.INVALID_SCHEMA_NAME, "schema \"" + table.source() + "\" does not exist");
        }
        if (next.relationNamed(new QualifiedName(table.source(), table.name())).isPresent()) {
            throw CatalogEdit.duplicate(table.name());
        }
        edit.formerNames.takeTable(table);
        next.add(table);
    }

    void alter(TableDef table) {
        TableDef current = next.table(table.id()).orElseThrow(() -> CatalogEdit.missing(table.qualifiedName()));
        if (current.descendsFrom(table)
                && current.awaitsKey() == table.awaitsKey()
                && table.defaultsChangedSince(current).isEmpty()) {
            return;
        }
        if (!table.descendsFrom(current)) {
            throw alteredMeanwhile(table);
        }
        // A retired definition may go on reading the column, since nothing that it computes from now on is shown.
        for (int place : table.dropped()) {
            if (!current.dropped().contains(place) && place < current.columns().size()) {
                edit.refuseIfAny(next.readersOf(current, place), describe(current, place));
            }
        }
        next.add(table.atGeneration(current.generation()).with(current.notes()));
        edit.raiseVersion(table.id());
        edit.changed.add(table.id());
    }

    private static SqlException alteredMeanwhile(TableDef table) {
        return new SqlException(
                SqlState.SERIALIZATION_FAILURE,
                "could not serialize access because table " + table.qualifiedName() + " was altered meanwhile");
    }

    void pass(CatalogChange.PassFence fence) {
        TableDef table = next.table(fence.table()).orElseThrow(() -> CatalogEdit.changedMeanwhile("a table"));
        if (table.generation() != fence.generation()) {
            throw CatalogEdit.changedMeanwhile("table " + table.qualifiedName());
        }
        TableNotes notes = fence.joint() == null ? table.notes() : table.notes().withJoint(fence.joint(), Datum.NULL);
        next.add(table.atGeneration(table.generation() + 2).with(notes));
    }

    void drop(TableDef table) {
        edit.refuseIfRead(table.id(), "table " + table.qualifiedName());
        next.replacements.forgetReadersOf(table.id());
        edit.changed.add(next.relationOf(table));
        next.remove(table);
    }

    void requireFor(ViewDef view) {
        for (Plan.TableScan scan : view.plan().find(Plan.TableScan.class)) {
            TableDef bound = scan.table();
            for (int place : next.table(bound.id())
                    .orElseThrow(() -> CatalogEdit.missing(bound.qualifiedName()))
                    .dropped()) {
                if (ColumnUse.reads(view.guardedPlan(), bound.id(), place)) {
                    throw new SqlException(SqlState.UNDEFINED_COLUMN, describe(bound, place) + " has been dropped");
                }
            }
        }
        if (new FollowedTables(next).isStale(view.guardedPlan())) {
            throw new SqlException(
                    SqlState.UNDEFINED_COLUMN,
                    "a table of materialized view " + view.name() + " has been altered meanwhile");
        }
    }

    private static String describe(TableDef table, int place) {
        return "column " + table.columns().get(place).name() + " of table " + table.qualifiedName();
    }
}
