package io.freshet.gateway.auth;

import io.freshet.connect.api.Confidential;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.plan.Catalog;
import io.freshet.plan.Plan;
import io.freshet.plan.TableDef;
import io.freshet.plan.ViewDef;
import io.freshet.plan.access.Privilege;
import java.util.List;
import java.util.stream.Stream;

/** A client that has logged in. What it may do is looked up each time, so a REVOKE needs no new login. */
public record User(long role, String name) {
    public boolean isSuperuser(Catalog catalog) {
        return catalog.roles().isSuperuser(role);
    }

    public boolean mayRead(Catalog catalog, long relation) {
        return catalog.roles().allows(role, Privilege.SELECT, catalog.relationOf(relation));
    }

    /** Whether the user may read every table and view that this view's own query names. */
    public boolean mayReadInputs(Catalog catalog, ViewDef view) {
        return view.plan().find(Plan.TableScan.class).stream()
                        .allMatch(scan -> mayRead(catalog, catalog.relationOf(scan.table())))
                && view.plan().find(Plan.ViewScan.class).stream().allMatch(scan -> mayRead(catalog, scan.relation()));
    }

    /** Whether the user has any privilege on a table or view. */
    public boolean mayUse(Catalog catalog, long relation) {
        return Stream.of(Privilege.values())
                .anyMatch(privilege -> catalog.roles().allows(role, privilege, catalog.relationOf(relation)));
    }

    /** Fails with 42501 unless the user has a privilege on a table or view. */
    public void check(Catalog catalog, Privilege privilege, long relation) {
        if (!catalog.roles().allows(role, privilege, catalog.relationOf(relation))) {
            throw denied("for "
                    + catalog.viewOfRelation(catalog.relationOf(relation))
                            .map(view -> "materialized view " + view.name())
                            .or(() -> catalog.table(relation).map(table -> "table " + table.name()))
                            .orElse("a relation that has been dropped"));
        }
    }

    /** Fails with 42501, saying what was attempted, unless the user is a superuser. */
    public void checkSuperuser(Catalog catalog, String action) {
        if (!isSuperuser(catalog)) {
            throw denied("to " + action + ": only a superuser may");
        }
    }

    /** The views that the user may read. Others don't appear in the catalog for it. */
    public List<ViewDef> views(Catalog catalog) {
        return catalog.views().stream()
                .filter(view -> mayRead(catalog, view.id()))
                .toList();
    }

    /** The tables on which the user has any privilege. */
    public List<TableDef> tables(Catalog catalog) {
        return catalog.tables().stream()
                .filter(table -> mayUse(catalog, table.id()))
                .toList();
    }

    /** The sources behind the user's views and tables. */
    public List<String> sources(Catalog catalog) {
        if (isSuperuser(catalog)) {
            return List.copyOf(catalog.sources());
        }
        List<ViewDef> views = views(catalog);
        List<TableDef> tables = tables(catalog);
        return catalog.sources().stream()
                .filter(source -> views.stream().anyMatch(view -> view.sources().contains(source))
                        || tables.stream().anyMatch(table -> table.source().equals(source)))
                .toList();
    }

    /** A reason for a stall, as the user may see it. */
    public String sees(Catalog catalog, String reason) {
        return isSuperuser(catalog) ? Confidential.shown(reason) : Confidential.hidden(reason);
    }

    public static SqlException denied(String what) {
        return new SqlException(SqlState.INSUFFICIENT_PRIVILEGE, "permission denied " + what);
    }
}
