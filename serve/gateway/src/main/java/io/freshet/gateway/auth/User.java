package io.freshet.gateway.auth;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.NameSearch;
import io.freshet.catalog.ViewDef;
import io.freshet.catalog.access.Need;
import io.freshet.catalog.access.RoleDef;
import io.freshet.catalog.access.Roles;
import io.freshet.connect.api.Confidential;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.gateway.settings.Settings;
import io.freshet.plan.Plan;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A client that has logged in. What it may do is looked up each time, so a REVOKE needs no new login. */
public record User(
        long role, String name, long login, @Nullable Claims claims) {
    /** Has no rights, and no role has this id. */
    private static final long NOBODY = -1;

    public User(long role, String name) {
        this(role, name, role, null);
    }

    /** This user after SET ROLE, or with null after RESET ROLE. */
    public User as(@Nullable String other, Catalog catalog) {
        return other == null
                ? this
                : new User(catalog.roles().find(other).map(RoleDef::id).orElse(NOBODY), other, login, claims);
    }

    /** Fails unless the user may SET this ROLE. */
    private void checkMayActAs(String other, Catalog catalog) {
        RoleDef found = catalog.roles()
                .find(other)
                .filter(each -> each.id() != Roles.PUBLIC.id())
                .orElseThrow(() ->
                        new SqlException(SqlState.INVALID_PARAMETER_VALUE, "role \"" + other + "\" does not exist"));
        if (!catalog.roles().actsAs(login, found.id())) {
            throw denied("to set role \"" + other + "\"");
        }
    }

    /** The settings that a session of this user starts with, if its client asks for these. */
    public Settings settings(Map<String, String> requested, Supplier<Catalog> catalog) {
        return new Settings(
                requested,
                source -> catalog.get().sources().contains(source),
                other -> checkMayActAs(other, catalog.get()),
                catalog.get().settingsOf(login));
    }

    /** The role whose rights count. One that was set counts only while the user is a member of it. */
    public long roleIn(Catalog catalog) {
        return role == login || catalog.roles().actsAs(login, role) ? role : NOBODY;
    }

    public List<String> searchPath(Catalog catalog, Settings settings) {
        return catalog.rights().searchPath(roleIn(catalog), settings.searchPath());
    }

    public NameSearch searchFor(List<String> names, Catalog catalog, Settings settings) {
        return names.isEmpty() || settings.searchPath().size() < 2
                ? NameSearch.NONE
                : NameSearch.of(names, catalog.rights().schemasListed(roleIn(catalog), settings.searchPath()));
    }

    public boolean isSuperuser(Catalog catalog) {
        return catalog.roles().isSuperuser(roleIn(catalog));
    }

    /** Whether the user may see how every view, source, sink and node is doing. */
    public boolean isMonitor(Catalog catalog) {
        return catalog.roles().actsAs(roleIn(catalog), Roles.MONITOR.id());
    }

    public boolean mayWatch(Catalog catalog, long relation) {
        return isMonitor(catalog) || mayRead(catalog, relation);
    }

    /** The sources whose state the user may see. */
    public List<String> watchedSources(Catalog catalog) {
        return isMonitor(catalog) ? List.copyOf(catalog.sources()) : sources(catalog);
    }

    public boolean mayRead(Catalog catalog, long relation) {
        return catalog.rights().mayRead(roleIn(catalog), catalog.relationOf(relation));
    }

    /** Whether the user may read every table and view that this view's own query names. */
    public boolean mayReadInputs(Catalog catalog, ViewDef view) {
        return view.plan().find(Plan.TableScan.class).stream()
                        .allMatch(scan -> mayRead(catalog, catalog.relationOf(scan.table())))
                && view.plan().find(Plan.ViewScan.class).stream().allMatch(scan -> mayRead(catalog, scan.relation()));
    }

    /** Whether the user may see a view's plan, which spells out the definitions of the views below it. */
    public boolean maySeeInside(Catalog catalog, ViewDef view) {
        List<ViewDef> inputs = view.plan().find(Plan.ViewScan.class).stream()
                .flatMap(scan -> catalog.view(scan.viewId()).stream())
                .toList();
        return mayReadInputs(catalog, view)
                && catalog.withDependencies(inputs).stream().allMatch(below -> mayReadInputs(catalog, below));
    }

    /** Whether the user has any privilege on a table or view. */
    public boolean mayUse(Catalog catalog, long relation) {
        return catalog.rights().mayUse(roleIn(catalog), catalog.relationOf(relation));
    }

    /** Fails with 42501 unless the user has these privileges. */
    public void check(Catalog catalog, List<Need> needs) {
        long acting = roleIn(catalog);
        for (Need need : needs) {
            catalog.rights().check(acting, need);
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
        return catalog.rights().viewsOf(roleIn(catalog));
    }

    /** The sources behind the user's views and tables. */
    public List<String> sources(Catalog catalog) {
        return catalog.rights().sourcesOf(roleIn(catalog));
    }

    /** A reason for a stall, as the user may see it. */
    public String sees(Catalog catalog, String reason) {
        return isSuperuser(catalog) ? Confidential.shown(reason) : Confidential.hidden(reason);
    }

    public static SqlException denied(String what) {
        return new SqlException(SqlState.INSUFFICIENT_PRIVILEGE, "permission denied " + what);
    }
}
