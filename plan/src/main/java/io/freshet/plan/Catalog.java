package io.freshet.plan;

import io.freshet.core.Frontier;
import io.freshet.core.SqlError;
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
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The tables and views of a cluster at one version. A gateway checks DDL against its copy, and the controller checks it
 * again with the same code.
 */
public final class Catalog {
    /** The schema that holds every view. */
    public static final String VIEW_SCHEMA = "public";

    private final long version;
    private final SortedSet<String> sources;
    private final Map<String, SourceDef> followed = new TreeMap<>();
    private final Map<Long, TableDef> tables = new LinkedHashMap<>();
    private final Map<TableName, TableDef> tablesByName = new HashMap<>();
    private final ViewNames views;
    private final Replacements replacements;
    private final List<IndexDef> indexes;
    private Roles roles;

    private record TableName(String source, String name) {}

    /** A catalog in a form that {@code Codec} can encode. Each view comes after those that it reads. */
    public record Snapshot(
            long version,
            List<String> sources,
            List<SourceDef> followed,
            List<TableDef> tables,
            List<ViewDef> views,
            List<RoleDef> roles,
            List<IndexDef> indexes,
            Replacements.Saved replacements) {}

    private Catalog(long version, Snapshot contents, Roles roles) {
        this.version = version;
        this.roles = roles;
        this.sources = new TreeSet<>(contents.sources);
        contents.followed.forEach(source -> followed.put(source.name(), source));
        this.views = new ViewNames(contents.views);
        this.replacements = new Replacements(views, contents.replacements);
        this.indexes = new ArrayList<>(contents.indexes);
        contents.tables.forEach(this::add);
    }

    public static Catalog empty(Collection<String> sources) {
        return of(new Snapshot(
                0,
                List.copyOf(sources),
                List.of(),
                List.of(),
                List.of(),
                List.copyOf(Roles.INITIAL.all()),
                List.of(),
                Replacements.Saved.NONE));
    }

    public static Catalog of(Snapshot snapshot) {
        return new Catalog(snapshot.version, snapshot, Roles.of(snapshot.roles));
    }

    public Snapshot snapshot() {
        return new Snapshot(
                version,
                List.copyOf(sources),
                List.copyOf(followed()),
                List.copyOf(tables()),
                List.copyOf(views()),
                List.copyOf(roles.all()),
                List.copyOf(indexes),
                replacements.save());
    }

    public Roles roles() {
        return roles;
    }

    public long version() {
        return version;
    }

    /** The names of all sources, built in or not. */
    public SortedSet<String> sources() {
        return Collections.unmodifiableSortedSet(sources);
    }

    /** The PostgreSQL sources. */
    public Collection<SourceDef> followed() {
        return Collections.unmodifiableCollection(followed.values());
    }

    public Optional<SourceDef> followed(String name) {
        return Optional.ofNullable(followed.get(name));
    }

    /**
     * Checks that the name is free.
     *
     * @throws SqlException if a source has this name
     */
    public void requireNoSource(String name) {
        if (sources.contains(name)) {
            throw new SqlException(SqlState.DUPLICATE_OBJECT, "source \"" + name + "\" already exists");
        }
    }

    public List<TableDef> tablesOf(String source) {
        return tables.values().stream()
                .filter(table -> table.source().equals(source))
                .toList();
    }

    /** In the order of their creation. */
    public Collection<TableDef> tables() {
        return Collections.unmodifiableCollection(tables.values());
    }

    /** The definitions that the views' names stand for, each after those that it reads. */
    public Collection<ViewDef> views() {
        return views.all();
    }

    /** All that workers compute and stores keep: those views, retired definitions and drafts, in the same kind of order. */
    public List<ViewDef> runningViews() {
        return Stream.of(views(), replacements.retired(), replacements.drafts())
                .flatMap(Collection::stream)
                .toList();
    }

    public Replacements replacements() {
        return replacements;
    }

    public List<IndexDef> indexes() {
        return Collections.unmodifiableList(indexes);
    }

    public List<IndexDef> indexesOf(ViewDef view) {
        return indexes.stream().filter(index -> index.fits(view)).toList();
    }

    public Optional<IndexDef> index(String name) {
        return indexes.stream().filter(index -> index.name().equals(name)).findFirst();
    }

    public Optional<TableDef> table(long id) {
        return Optional.ofNullable(tables.get(id));
    }

    public Optional<TableDef> table(String source, String name) {
        return Optional.ofNullable(tablesByName.get(new TableName(source, name)));
    }

    /** Any of the {@link #runningViews}. */
    public Optional<ViewDef> view(long id) {
        ViewDef named = views.withId(id);
        return Optional.ofNullable(named == null ? replacements.unnamed(id) : named);
    }

    public Optional<ViewDef> view(String name) {
        return Optional.ofNullable(views.named(name));
    }

    /** The present definition of a view. */
    public Optional<ViewDef> viewOfRelation(long relation) {
        return Optional.ofNullable(views.ofRelation(relation));
    }

    /** What grants on the table or view with this id are filed under. */
    public long relationOf(long id) {
        return view(id).map(ViewDef::relation).orElse(id);
    }

    /** The definition that this one took over from, while it is still computed. */
    public Optional<ViewDef> predecessor(ViewDef view) {
        return Optional.ofNullable(view.since()).flatMap(since -> view(since.predecessor()));
    }

    /** The view's present definition, if that came after this one. */
    public Optional<ViewDef> successor(ViewDef view) {
        return viewOfRelation(view.relation()).filter(present -> present.switchSeq() > view.switchSeq());
    }

    /** The views whose own queries name the table or view with this id, oldest first, and then requests that do. */
    public List<ViewDef> dependents(long id) {
        return definitions().filter(view -> view.plan().reads(id)).toList();
    }

    /** Those of a table's {@link #dependents} that use the column at this place. */
    public List<ViewDef> readersOf(TableDef table, int place) {
        return definitions()
                .filter(view -> ColumnUse.reads(view.plan(), table.id(), place))
                .toList();
    }

    /** The given views and every view that they read, at any depth, each after the views that it reads. */
    public List<ViewDef> withDependencies(Collection<ViewDef> roots) {
        Set<Long> needed = new HashSet<>();
        roots.forEach(root -> needed.add(root.id()));
        List<ViewDef> all = runningViews();
        for (ViewDef view : all.reversed()) {
            if (needed.contains(view.id())) {
                view.plan().find(Plan.ViewScan.class).forEach(scan -> needed.add(scan.viewId()));
            }
        }
        return all.stream().filter(view -> needed.contains(view.id())).toList();
    }

    /** The sources that a plan reads, directly or through views, in alphabetical order. Time may be one. */
    public List<String> sourcesOf(Plan plan) {
        return sourcesOf(plan, views::require);
    }

    static List<String> sourcesOf(Plan plan, Function<String, ViewDef> views) {
        SortedSet<String> read = new TreeSet<>();
        plan.find(Plan.TableScan.class).forEach(scan -> read.add(scan.table().source()));
        plan.find(Plan.ViewScan.class)
                .forEach(scan -> read.addAll(views.apply(scan.name()).sources()));
        plan.mapExpressions(expression -> {
            if (Exprs.usesNow(expression)) {
                read.add(Frontier.TIME);
            }
            return expression;
        });
        return List.copyOf(read);
    }

    /** The definition of a view that counts at a moment, or the oldest that is still computed. */
    public ViewDef definitionAt(ViewDef view, long seq) {
        return seq > view.switchSeq()
                ? view
                : predecessor(view).map(earlier -> definitionAt(earlier, seq)).orElse(view);
    }

    /** This catalog for reads at a moment: each name stands for the definition that counts there. */
    public Catalog asOf(long seq) {
        if (replacements.retired().isEmpty() || views().stream().allMatch(view -> seq > view.switchSeq())) {
            return this;
        }
        Catalog then = new Catalog(version, snapshot(), roles);
        views().forEach(view -> then.views.put(definitionAt(view, seq)));
        return then;
    }

    /** This catalog as the transaction that made these requests sees it: as if they had been switched to. */
    public Catalog preview(Collection<ViewDef> requested) {
        Catalog ahead = new Catalog(version, snapshot(), roles);
        for (List<ViewDef> members : replacements.switches()) {
            if (members.stream()
                    .anyMatch(draft -> requested.stream().anyMatch(view -> view.relation() == draft.relation()))) {
                members.forEach(ahead.replacements::promote);
            }
        }
        return ahead;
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
        Catalog next = new Catalog(version + 1, snapshot(), roles);
        List<RoleChange> roleChanges = new ArrayList<>();
        for (CatalogChange change : changes) {
            switch (change) {
                case CatalogChange.CreateSource(SourceDef source) -> next.create(source);
                case CatalogChange.AlterSource(SourceDef source) ->
                    next.followed(source.id()).ifPresent(old -> next.followed.put(old.name(), source));
                case CatalogChange.DropSource(long id) -> next.followed(id).ifPresent(next::drop);
                case CatalogChange.CreateTable(TableDef table) -> next.create(table);
                case CatalogChange.AlterTable(TableDef table) -> next.alter(table);
                case CatalogChange.DropTable(long id) -> next.table(id).ifPresent(next::drop);
                case CatalogChange.CreateView(ViewDef view) -> next.create(view);
                case CatalogChange.DropView(long id) -> next.viewOfRelation(id).ifPresent(next::drop);
                case CatalogChange.Replacing step -> next.replace(step);
                case CatalogChange.CreateIndex(IndexDef index) -> next.create(index);
                case CatalogChange.DropIndex(long id) -> next.indexes.removeIf(index -> index.id() == id);
                case CatalogChange.ChangeRole(RoleChange role) -> roleChanges.add(role);
            }
        }
        next.replacements.settle(next.version);
        next.indexes.removeIf(index -> !next.isIndexable(index));
        next.roles = roles.apply(roleChanges, id -> next.tables.containsKey(id) || next.views.ofRelation(id) != null);
        return next;
    }

    private Optional<SourceDef> followed(long id) {
        return followed.values().stream().filter(source -> source.id() == id).findFirst();
    }

    private void create(SourceDef source) {
        if (followed(source.id()).isEmpty()) {
            requireNoSource(source.name());
            sources.add(source.name());
            followed.put(source.name(), source);
        }
    }

    private void drop(SourceDef source) {
        tablesOf(source.name()).forEach(this::drop);
        sources.remove(source.name());
        followed.remove(source.name());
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

    private void alter(TableDef table) {
        TableDef current = table(table.id()).orElseThrow(() -> missing(table.qualifiedName()));
        if (current.descendsFrom(table)) {
            return;
        }
        if (!table.descendsFrom(current)) {
            throw new SqlException(
                    SqlState.SERIALIZATION_FAILURE,
                    "could not serialize access because table " + table.qualifiedName() + " was altered meanwhile");
        }
        for (int place : table.dropped()) {
            if (!current.dropped().contains(place) && place < current.columns().size()) {
                refuseIfAny(readersOf(current, place), describe(current, place));
                replacements.forget(view -> ColumnUse.reads(view.plan(), table.id(), place));
            }
        }
        add(table);
    }

    private void create(ViewDef view) {
        if (views.ofRelation(view.relation()) != null) {
            return;
        }
        requireFree(view.name());
        requireTables(view);
        // A view that it reads may have been replaced since it was bound.
        Plan plan = Rebinding.of(view, views::require);
        views.put(plan.equals(view.plan()) ? view : view.withPlan(view.id(), plan, sourcesOf(plan)));
    }

    private void create(IndexDef index) {
        if (!indexes.contains(index)) {
            requireFree(index.name());
            if (!isIndexable(index)) {
                throw new SqlException(
                        SqlState.SERIALIZATION_FAILURE,
                        "could not serialize access because the view of index " + index.name() + " changed meanwhile");
            }
            indexes.add(index);
        }
    }

    private boolean isIndexable(IndexDef index) {
        return viewOfRelation(index.relation()).filter(index::fits).isPresent()
                || replacements.requested().stream().anyMatch(index::fits);
    }

    private void replace(CatalogChange.Replacing step) {
        switch (step) {
            case CatalogChange.ReplaceView(ViewDef view) -> {
                requireTables(view);
                replacements.request(view, version);
            }
            case CatalogChange.AbandonDrafts(long id, SqlError reason) -> replacements.abandon(id, reason);
            case CatalogChange.CloseViews(List<Long> drafts) -> replacements.close(drafts);
            case CatalogChange.SwitchViews change -> replacements.complete(change);
            case CatalogChange.ForgetRetired(long id) -> replacements.forget(view -> view.id() == id);
        }
    }

    private void drop(TableDef table) {
        refuseIfAny(dependents(table.id()), "table " + table.qualifiedName());
        replacements.forget(view -> view.plan().reads(table.id()));
        tables.remove(table.id());
        tablesByName.remove(new TableName(table.source(), table.name()));
    }

    private void drop(ViewDef view) {
        refuseIfAny(dependents(view.id()), "materialized view " + view.name());
        replacements.dropped(view);
        views.remove(view.relation());
    }

    private void add(TableDef table) {
        tables.put(table.id(), table);
        tablesByName.put(new TableName(table.source(), table.name()), table);
    }

    private Stream<ViewDef> definitions() {
        return Stream.concat(views().stream(), replacements.requested().stream());
    }

    /** Views and indexes share their schema. */
    private void requireFree(String name) {
        if (views.named(name) != null || index(name).isPresent()) {
            throw duplicate(name);
        }
    }

    private void requireTables(ViewDef view) {
        for (Plan.TableScan scan : view.plan().find(Plan.TableScan.class)) {
            TableDef bound = scan.table();
            for (int place : table(bound.id())
                    .orElseThrow(() -> missing(bound.qualifiedName()))
                    .dropped()) {
                if (ColumnUse.reads(view.plan(), bound.id(), place)) {
                    throw new SqlException(SqlState.UNDEFINED_COLUMN, describe(bound, place) + " has been dropped");
                }
            }
        }
    }

    private static String describe(TableDef table, int place) {
        return "column " + table.columns().get(place).name() + " of table " + table.qualifiedName();
    }

    private static void refuseIfAny(List<ViewDef> dependents, String what) {
        if (!dependents.isEmpty()) {
            throw dependedOn(what, dependents.getFirst());
        }
    }

    static SqlException dependedOn(String what, ViewDef dependent) {
        return new SqlException(
                SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                "cannot drop " + what + " because materialized view " + dependent.name() + " depends on it");
    }

    private static SqlException duplicate(String name) {
        return new SqlException(SqlState.DUPLICATE_TABLE, "relation \"" + name + "\" already exists");
    }

    static SqlException missing(String name) {
        return new SqlException(SqlState.UNDEFINED_TABLE, "relation \"" + name + "\" does not exist");
    }
}
