package io.freshet.sql.bind;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.ViewDef;
import io.freshet.core.SqlError;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeDetail;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.TableDef;
import io.freshet.sql.bound.Environment;
import io.freshet.sql.bound.Prepared;
import io.freshet.sql.rel.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Parameters that a client has declared by an enum's OID. That stands for a schema and a name, which several sources may have.
 * It means the one enum that the statement can be bound with.
 */
public final class EnumParameters {
    private static final int MOST_READINGS = 64;

    private EnumParameters() {}

    /** What to declare for a parameter of which only this type's OID is known. */
    public static SqlType byName(SqlType type) {
        return type.scalar().detail() instanceof TypeDetail.Enumeration known
                ? type.withDetail(new TypeDetail.Enumeration(known.schema(), known.name(), List.of(), List.of()))
                : type;
    }

    public static boolean isByName(SqlType type) {
        return type.scalar().detail() instanceof TypeDetail.Enumeration known
                && known.labels().isEmpty();
    }

    static Prepared bind(List<SqlType> declared, Environment environment, Function<List<SqlType>, Prepared> binder) {
        if (declared.stream().noneMatch(EnumParameters::isByName)) {
            return binder.apply(declared);
        }
        List<Prepared> bound = new ArrayList<>();
        List<SqlException> refusals = new ArrayList<>();
        for (List<SqlType> reading : readings(declared, environment)) {
            try {
                bound.add(binder.apply(reading));
            } catch (SqlException e) {
                refusals.add(e);
            }
            if (bound.size() > 1) {
                throw ambiguous();
            }
        }
        return bound.stream().findFirst().orElseThrow(refusals::getFirst);
    }

    private static List<List<SqlType>> readings(List<SqlType> declared, Environment environment) {
        List<List<SqlType>> readings = List.of(declared);
        for (SqlType name : declared.stream()
                .filter(EnumParameters::isByName)
                .map(SqlType::scalar)
                .distinct()
                .toList()) {
            List<SqlType> meanings = meanings(name, environment);
            if ((long) readings.size() * meanings.size() > MOST_READINGS) {
                throw ambiguous();
            }
            readings = readings.stream()
                    .flatMap(reading -> meanings.stream()
                            .map(meaning -> Lists.map(
                                    reading,
                                    type -> type.scalar().equals(name) ? type.withDetail(meaning.detail()) : type)))
                    .toList();
        }
        return readings;
    }

    /** A view may have an earlier version of a table's enum, so views count only if no table has one. */
    private static List<SqlType> meanings(SqlType name, Environment environment) {
        Catalog catalog = environment.catalog();
        List<SqlType> found = among(
                name,
                catalog.tables().stream()
                        .filter(table -> environment.mayName(table.id()))
                        .map(TableDef::visibleColumns));
        if (found.isEmpty()) {
            found = among(
                    name,
                    catalog.views().stream()
                            .filter(view -> environment.mayName(view.id()))
                            .map(ViewDef::columns));
        }
        if (found.isEmpty()) {
            throw SqlException.unsupported("a parameter of type " + name + ", which no column has any more,");
        }
        return found;
    }

    private static List<SqlType> among(SqlType name, Stream<List<ColumnDef>> relations) {
        return relations
                .flatMap(List::stream)
                .map(column -> column.type().scalar())
                .filter(type -> type.oid() == name.oid())
                .distinct()
                .toList();
    }

    private static SqlException ambiguous() {
        return new SqlError(
                        SqlState.FEATURE_NOT_SUPPORTED,
                        "a parameter's OID stands for different enums in several sources",
                        "Leave its type undeclared, and cast it, as in $1::source.type.")
                .toException();
    }
}
