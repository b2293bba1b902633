package io.freshet.plan;

import io.freshet.core.Frontier;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Exprs;
import io.freshet.plan.access.RoleChange;
import io.freshet.plan.access.RoleDef;
import io.freshet.plan.access.Roles;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The tables and views of a cluster at one version. A gateway checks DDL against its copy, and the controller checks it
 * again with the same code.
 */
public final class Catalog {
    /** The schema that holds every view. */
    public static final String VIEW_SCHEMA = "public";

    private final long version;
    private final SortedSet<String> sources;
    private final Map<Long, TableDef> tables;
    private final Map<Long, ViewDef> views;
    private final Map<TableName, TableDef> tablesByName = new HashMap<>();
    private final Map<String, ViewDef> viewsByName = new HashMap<>();

    private Roles roles;

    private record TableName(String source, String name) {}

    /** A catalog in a form that {@code Codec} can encode. Tables and views are in the order of their creation.
     * The roles are null in a catalog that was saved before there were any. */
    public record Snapshot(
            long version,
            List<String> sources,
            List<TableDef> tables,
            List<ViewDef> views,
            @Nullable List<RoleDef> roles) {}

    private Catalog(
            long version,
            Collection<String> sources,
            Collection<TableDef> tables,
            Collection<ViewDef> views,
            Roles roles) {
        this.version = version;
        this.roles = roles;
        this.sources = Collections.unmodifiableSortedSet(new TreeSet<>(sources));
        this.tables = new LinkedHashMap<>();
        this.views = new LinkedHashMap<>();
        tables.forEach(this::add);
        views.forEach(this::add);
    }

    public static Catalog empty(Collection<String> sources) {
        return new Catalog(0, sources, List.of(), List.of(), Roles.INITIAL);
    }

    public static Catalog of(Snapshot snapshot) {
        Roles roles = snapshot.roles() == null ? Roles.INITIAL : Roles.of(snapshot.roles());
        return new Catalog(snapshot.version(), snapshot.sources(), snapshot.tables(), snapshot.views(), roles);
    }

    public Snapshot snapshot() {
        return new Snapshot(
                version, List.copyOf(sources), List.copyOf(tables()), List.copyOf(views()), List.copyOf(roles.all()));
    }

    public Roles roles() {
        return roles;
    }

    public long version() {
        return version;
    }

    public SortedSet<String> sources() {
        return sources;
    }

    /** In the order of their creation. */
    public Collection<TableDef> tables() {
        return Collections.unmodifiableCollection(tables.values());
    }

    /** In the order of their creation, so each comes after the views that it reads. */
    public Collection<ViewDef> views() {
        return Collections.unmodifiableCollection(views.values());
    }

    public Optional<TableDef> table(long id) {
        return Optional.ofNullable(tables.get(id));
    }

    public Optional<TableDef> table(String source, String name) {
        return Optional.ofNullable(tablesByName.get(new TableName(source, name)));
    }

    public Optional<ViewDef> view(long id) {
        return Optional.ofNullable(views.get(id));
    }

    public Optional<ViewDef> view(String name) {
        return Optional.ofNullable(viewsByName.get(name));
    }

    /** The views whose own queries name the table or view with this id, oldest first. */
    public List<ViewDef> dependents(long id) {
        return views.values().stream().filter(view -> view.plan().reads(id)).toList();
    }

    /** The given views and every view that they read, at any depth, each after the views that it reads. */
    public List<ViewDef> withDependencies(Collection<ViewDef> roots) {
        Set<Long> needed = new HashSet<>();
        roots.forEach(root -> needed.add(root.id()));
        for (ViewDef view : List.copyOf(views.values()).reversed()) {
            if (needed.contains(view.id())) {
                view.plan().find(Plan.ViewScan.class).forEach(scan -> needed.add(scan.viewId()));
            }
        }
        return views.values().stream().filter(v -> needed.contains(v.id())).toList();
    }

    /** The sources that a plan reads, directly or through views, in alphabetical order. Time may be one. */
    public List<String> sourcesOf(Plan plan) {
        SortedSet<String> read = new TreeSet<>();
        plan.find(Plan.TableScan.class).forEach(scan -> read.add(scan.table().source()));
        plan.find(Plan.ViewScan.class).forEach(scan -> read.addAll(require(scan).sources()));
        plan.mapExpressions(expression -> {
            if (Exprs.usesNow(expression)) {
                read.add(Frontier.TIME);
            }
            return expression;
        });
        return List.copyOf(read);
    }

    public Catalog apply(CatalogChange change) {
        return apply(List.of(change));
    }

    /**
     * The next version, with all the changes made in order. A change that has been made already, as its id shows, is
     * skipped, so a retry is harmless.
     *
     * @throws SqlException if a name is taken, an input is gone, or something still depends on what is dropped
     */
    public Catalog apply(List<CatalogChange> changes) {
        Catalog next = new Catalog(version + 1, sources, tables(), views(), roles);
        List<RoleChange> roleChanges = new ArrayList<>();
        for (CatalogChange change : changes) {
            switch (change) {
                case CatalogChange.CreateTable(TableDef table) -> next.create(table);
                case CatalogChange.CreateView(ViewDef view) -> next.create(view);
                case CatalogChange.DropTable(long id) -> next.table(id).ifPresent(next::drop);
                case CatalogChange.DropView(long id) -> next.view(id).ifPresent(next::drop);
                case CatalogChange.ChangeRole(RoleChange role) -> roleChanges.add(role);
            }
        }
        next.roles = roles.apply(roleChanges, id -> next.tables.containsKey(id) || next.views.containsKey(id));
        return next;
    }

    private void create(TableDef table) {
        if (tables.containsKey(table.id())) {
            return;
        }
        if (!sources.contains(table.source())) {
            throw new SqlException(SqlState.INVALID_SCHEMA_NAME, "schema \"" + table.source() + "\" does not exist");
        }
        if (table(table.source(), table.name()).isPresent()) {
            throw duplicate(table.name());
        }
        add(table);
    }

    private void create(ViewDef view) {
        if (views.containsKey(view.id())) {
            return;
        }
        if (viewsByName.containsKey(view.name())) {
            throw duplicate(view.name());
        }
        view.plan().find(Plan.ViewScan.class).forEach(this::require);
        for (Plan.TableScan scan : view.plan().find(Plan.TableScan.class)) {
            if (!tables.containsKey(scan.table().id())) {
                throw missing(scan.table().qualifiedName());
            }
        }
        add(view);
    }

    private void drop(TableDef table) {
        refuseIfRead(table.id(), "table " + table.qualifiedName());
        tables.remove(table.id());
        tablesByName.remove(new TableName(table.source(), table.name()));
    }

    private void drop(ViewDef view) {
        refuseIfRead(view.id(), "materialized view " + view.name());
        views.remove(view.id());
        viewsByName.remove(view.name());
    }

    private void add(TableDef table) {
        tables.put(table.id(), table);
        tablesByName.put(new TableName(table.source(), table.name()), table);
    }

    private void add(ViewDef view) {
        views.put(view.id(), view);
        viewsByName.put(view.name(), view);
    }

    private ViewDef require(Plan.ViewScan scan) {
        return view(scan.viewId()).orElseThrow(() -> missing(scan.name()));
    }

    private void refuseIfRead(long id, String what) {
        List<ViewDef> dependents = dependents(id);
        if (!dependents.isEmpty()) {
            throw new SqlException(
                    SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                    "cannot drop " + what + " because materialized view "
                            + dependents.getFirst().name() + " depends on it");
        }
    }

    private static SqlException duplicate(String name) {
        return new SqlException(SqlState.DUPLICATE_TABLE, "relation \"" + name + "\" already exists");
    }

    private static SqlException missing(String name) {
        return new SqlException(SqlState.UNDEFINED_TABLE, "relation \"" + name + "\" does not exist");
    }
}
