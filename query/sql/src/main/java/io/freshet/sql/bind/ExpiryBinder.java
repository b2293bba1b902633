package io.freshet.sql.bind;

import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.Property;
import io.freshet.core.SqlError;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Datum;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import io.freshet.expr.value.Interval;
import io.freshet.expr.value.ValueType;
import io.freshet.plan.TableDef;
import io.freshet.sql.ast.Statement;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Binds the options that let a table's rows expire. */
final class ExpiryBinder {
    private static final Set<String> OPTIONS = Set.of(Property.Expiry.BY, Property.Expiry.AFTER);
    private static final Set<TypeKind> TIMES = Set.of(TypeKind.TIMESTAMPTZ, TypeKind.TIMESTAMP, TypeKind.DATE);
    private static final int MOST_YEARS = 1000;

    private final Context context;

    ExpiryBinder(Context context) {
        this.context = context;
    }

    static Map<String, String> othersAmong(Map<String, String> options) {
        Map<String, String> others = new TreeMap<>(options);
        others.keySet().removeAll(OPTIONS);
        return others;
    }

    static void refuseOthers(Collection<String> options) {
        for (String option : options) {
            if (!OPTIONS.contains(option)) {
                throw SqlException.unsupported("the table option " + option);
            }
        }
    }

    /** What these options add to the making of a table. */
    List<CatalogChange> atCreation(TableDef table, Map<String, String> options) {
        return Collections.disjoint(options.keySet(), OPTIONS)
                ? List.of()
                : List.of(new CatalogChange.SetProperty(expiryOf(table, options)));
    }

    /** The change that these alterations make, if any. */
    List<CatalogChange> alter(TableDef table, List<Statement.Alteration> alterations) {
        Property.Expiry before =
                Property.Expiry.of(table.relation(), context.catalog()).orElse(null);
        Map<String, String> options = new TreeMap<>(before == null ? Map.of() : before.options(table));
        Property.Expiry after = before;
        for (Statement.Alteration alteration : alterations) {
            if (alteration instanceof Statement.SetOptions(Map<String, String> set)) {
                refuseOthers(set.keySet());
                options.putAll(set);
                after = expiryOf(table, options);
            } else if (alteration instanceof Statement.ResetOptions(List<String> reset)) {
                refuseOthers(reset);
                options.clear();
                after = null;
            }
        }
        if (after != null && table.dropped().contains(after.column())) {
            throw new SqlError(
                            SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                            "cannot drop the column that the rows of table " + table.qualifiedName() + " expire by",
                            "Use ALTER TABLE ... RESET (expire_by) first.")
                    .toException();
        }
        if (after != null) {
            return after.equals(before) ? List.of() : List.of(new CatalogChange.SetProperty(after));
        }
        return before == null ? List.of() : List.of(new CatalogChange.UnsetProperty(before.key()));
    }

    private Property.Expiry expiryOf(TableDef table, Map<String, String> options) {
        if (context.catalog().followed(table.source()).isPresent() && !table.isDeclared()) {
            throw SqlException.unsupported("expiry in a table of a followed database");
        }
        String by = options.get(Property.Expiry.BY);
        String after = options.get(Property.Expiry.AFTER);
        if (by == null || after == null) {
            throw new SqlException(
                    SqlState.INVALID_TABLE_DEFINITION,
                    "rows need both options to expire, as in (expire_by = column, expire_after = '2 days')");
        }
        int column = Relations.column(table, by);
        SqlType type = table.columns().get(column).type();
        if (!TIMES.contains(type.kind())) {
            throw new SqlException(
                    SqlState.DATATYPE_MISMATCH,
                    "rows expire by a timestamptz, a timestamp or a date, and column \"" + by + "\" is of type "
                            + type);
        }
        return new Property.Expiry(table.relation(), column, intervalOf(after));
    }

    /** SQL takes a bare number for seconds, which would lose the rows of whoever meant days. */
    private static Datum intervalOf(String text) {
        Interval span = Interval.of(ValueType.of(SqlType.INTERVAL).parse(text));
        if (text.matches("[\\s\\d.+-]*")
                || !span.isFinite()
                || span.signum() <= 0
                || Math.min(Math.min(span.months(), span.days()), span.micros()) < 0
                || span.spanDays() > MOST_YEARS * 365L) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "expire_after must be a positive interval with a unit, such as '2 days', of up to " + MOST_YEARS
                            + " years");
        }
        return span.toDatum();
    }
}
