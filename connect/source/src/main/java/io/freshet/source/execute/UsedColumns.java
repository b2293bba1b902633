package io.freshet.source.execute;

import io.freshet.core.SqlError;
import io.freshet.core.SqlState;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.plan.TableDef;
import io.freshet.plan.Write;
import io.freshet.source.wire.WriterProtocol;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The columns of one table that statements read or give values for. They are void once one of those has been dropped, or
 * once a column that they may have given its default has another. */
final class UsedColumns {
    private final BitSet places = new BitSet();
    private final BitSet written = new BitSet();

    /** A plan doesn't say which of a new row's values are defaults, and the row gets one for each column that the plan lacks. */
    private boolean writesWholeRows;

    /** The earliest definition that one of the statements was bound to. */
    private TableDef bound;

    /** No columns yet. */
    UsedColumns(TableDef bound) {
        this.bound = bound;
    }

    static UsedColumns of(WriterProtocol.Template template) {
        UsedColumns used = new UsedColumns(template.table());
        switch (template) {
            case WriterProtocol.WriteTemplate write -> used.add(write.write());
            case WriterProtocol.ScanTemplate scan -> {
                used.add(scan.scan().where());
                scan.scan().outputs().forEach(used::add);
            }
            case WriterProtocol.LoadTemplate load -> {
                load.table().visiblePlaces().forEach(used.places::set);
                used.writesWholeRows = true;
            }
            case WriterProtocol.UnchangedTemplate _,
                    WriterProtocol.DropTemplate _,
                    WriterProtocol.AlterTemplate _,
                    WriterProtocol.FenceTemplate _ -> {}
        }
        return used;
    }

    void addAll(UsedColumns other) {
        places.or(other.places);
        written.or(other.written);
        writesWholeRows |= other.writesWholeRows;
        if (other.bound.generation() < bound.generation()
                || (other.bound.generation().equals(bound.generation()) && other.bound.revision() < bound.revision())) {
            bound = other.bound;
        }
    }

    /** Why the statements can't count under the table's latest definition, if one of the columns is gone or has changed. */
    @Nullable
    SqlError refusalUnder(TableDef latest) {
        if (latest.generation() > bound.generation()) {
            for (int place : latest.dropped()) {
                if (places.get(place)) {
                    return new SqlError(
                            SqlState.UNDEFINED_COLUMN,
                            "a column of relation \"" + latest.name()
                                    + "\" was dropped after the statement was planned");
                }
            }
            if (latest.defaultsChangedSince(bound).stream().anyMatch(place -> writesWholeRows || written.get(place))) {
                return new SqlError(
                        SqlState.UNDEFINED_COLUMN,
                        "a default of relation \"" + latest.name() + "\" was changed after the statement was planned");
            }
        }
        return null;
    }

    private void add(Write write) {
        switch (write) {
            case Write.Insert insert -> {
                insert.given().forEach(places::set);
                writesWholeRows = true;
            }
            case Write.Upsert upsert -> {
                add(upsert.insert());
                add(upsert.assignments(), upsert.where());
            }
            case Write.Returning returning -> {
                add(returning.write());
                returning.outputs().forEach(this::add);
            }
            case Write.Update update -> add(update.assignments(), update.where());
            case Write.Delete delete -> add(delete.where());
            case Write.Truncate _ -> {}
        }
    }

    private void add(List<Write.Assignment> assignments, Expr where) {
        for (Write.Assignment assignment : assignments) {
            places.set(assignment.column());
            written.set(assignment.column());
            add(assignment.value());
        }
        add(where);
    }

    /** ON CONFLICT reads two rows side by side. */
    private void add(Expr expression) {
        Exprs.columns(expression).stream()
                .forEach(column -> places.set(column % bound.columns().size()));
    }
}
