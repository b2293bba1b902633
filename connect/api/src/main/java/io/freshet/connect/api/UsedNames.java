package io.freshet.connect.api;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.FollowedTables;
import io.freshet.catalog.InlinedDef;
import io.freshet.catalog.Reference;
import io.freshet.catalog.SourceDef;
import io.freshet.catalog.ViewDef;
import io.freshet.catalog.access.RoleChange;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeDetail.Enumeration;
import io.freshet.plan.TableDef;
import java.util.List;
import java.util.stream.Stream;

/**
 * The names of one source that a new view, a GRANT or a REVOKE goes by. Such a statement keeps what they stood for through
 * any later renaming, so they must stand for the same on the primary as in the catalog, which trails it.
 *
 * @param catalog the one that the statement was bound to
 * @param tables all whose names, columns or enums it uses
 * @param named those of them that its text names
 * @param enums those whose labels it may have used
 * @param casts those whose own names it has used
 */
public record UsedNames(
        Catalog catalog,
        SourceDef source,
        Use use,
        List<TableDef> tables,
        List<TableDef> named,
        List<Enumeration> enums,
        List<Enumeration> casts) {
    /** What a statement takes from its tables. */
    public enum Use {
        /** Only that they are in the source, as for {@code ALL TABLES IN SCHEMA}. */
        MEMBERS,
        NAMES,
        /** Their names, and their columns with their types. */
        COLUMNS
    }

    /**
     * A statement that changes the catalog, once it is bound.
     *
     * @param namedTables the followed tables that its text names
     * @param namedEnums likewise
     */
    public record Statement(List<CatalogChange> changes, List<TableDef> namedTables, List<Enumeration> namedEnums) {}

    /** What a primary makes of the names. */
    public sealed interface Verdict {
        record Same() implements Verdict {}

        /** One may stand for something else, which the catalog has yet to learn. */
        record Changed(String what) implements Verdict {}

        /** No table has the name that this one had. */
        record Gone(TableDef table) implements Verdict {}

        /** No one server answered as the primary. */
        record Unknown() implements Verdict {}
    }

    /** For each source that the statement uses. Its first such change tells: any others are for more roles, or the view's readers. */
    public static List<UsedNames> of(Statement statement, Catalog catalog) {
        return catalog.followed().stream()
                .flatMap(source -> statement.changes().stream()
                        .flatMap(change -> switch (change) {
                            case CatalogChange.CreateView(ViewDef view) ->
                                Stream.of(ofView(statement, view.meanings(), catalog, source));
                            case CatalogChange.ReplaceView(ViewDef view) ->
                                Stream.of(ofView(statement, view.meanings(), catalog, source));
                            case CatalogChange.DefineInlined(InlinedDef definition) ->
                                Stream.of(ofView(statement, definition.query().references(), catalog, source));
                            case CatalogChange.ChangeRole(RoleChange.SetPrivileges set) ->
                                Stream.of(ofPrivileges(statement, set, catalog, source));
                            default -> Stream.empty();
                        })
                        .limit(1))
                .filter(names -> !names.tables().isEmpty())
                .toList();
    }

    private static UsedNames ofView(Statement statement, List<Reference> meanings, Catalog catalog, SourceDef source) {
        List<TableDef> named = namedIn(statement, source);
        List<Enumeration> used = enumsIn(meanings.stream()
                .flatMap(reference -> reference.columns().stream())
                .map(Reference.Column::type));
        List<TableDef> tables = catalog.tablesOf(source.name()).stream()
                .filter(table -> named.contains(table)
                        || !versionsIn(List.of(table), used).isEmpty())
                .toList();
        return new UsedNames(
                catalog,
                source,
                Use.COLUMNS,
                tables,
                named,
                versionsIn(tables, used),
                versionsIn(tables, statement.namedEnums()));
    }

    private static UsedNames ofPrivileges(
            Statement statement, RoleChange.SetPrivileges set, Catalog catalog, SourceDef source) {
        List<TableDef> named = namedIn(statement, source);
        List<TableDef> tables = set.relations().stream()
                .flatMap(relation -> catalog.tableOfRelation(relation).stream())
                .filter(table -> table.source().equals(source.name()))
                .filter(table -> !table.isDeclared())
                .toList();
        return new UsedNames(
                catalog, source, named.isEmpty() ? Use.MEMBERS : Use.NAMES, tables, named, List.of(), List.of());
    }

    private static List<TableDef> namedIn(Statement statement, SourceDef source) {
        // Only the catalog has a declared table's names.
        return statement.namedTables().stream()
                .filter(table -> table.source().equals(source.name()))
                .filter(table -> !table.isDeclared())
                .toList();
    }

    /** Those of the enums that these tables have a version of. */
    private static List<Enumeration> versionsIn(List<TableDef> tables, List<Enumeration> enums) {
        List<Enumeration> own = enumsIn(tables.stream().flatMap(table -> table.types().stream()));
        return enums.stream()
                .filter(each -> own.stream().anyMatch(each::isVersionOf))
                .toList();
    }

    public static List<Enumeration> enumsIn(Stream<SqlType> types) {
        return types.map(type -> type.scalar().detail())
                .filter(Enumeration.class::isInstance)
                .map(Enumeration.class::cast)
                .toList();
    }

    /**
     * Compares them with a later catalog.
     *
     * @throws SqlException with 42P01 if the statement must be bound again
     */
    public void requireUnalteredIn(Catalog later) {
        FollowedTables now = new FollowedTables(later);
        Stream<TableDef> added = use == Use.MEMBERS
                ? later.tablesOf(source.name()).stream()
                        .filter(table -> catalog.table(table.id()).isEmpty())
                : Stream.empty();
        Stream.concat(tables.stream().filter(now::isAltered), added).findFirst().ifPresent(table -> {
            throw new SqlException(
                    SqlState.UNDEFINED_TABLE,
                    "table " + table.qualifiedName() + " was altered in its source as the statement ran");
        });
    }
}
