package io.freshet.catalog;

import io.freshet.catalog.access.RoleDef;
import io.freshet.catalog.access.Roles;
import io.freshet.core.Frontier;
import io.freshet.core.Hashing;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.ColumnUse;
import io.freshet.plan.Plan;
import io.freshet.plan.TableDef;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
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
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The objects of a cluster at one version. Each has an id for life, and names are only a way to find it. A gateway binds DDL to its
 * copy. The controller's leader checks it again with the same code, and logs the {@link CatalogDelta} that results.
 */
public final class Catalog {
    /** The schema of the views that name no other. */
    public static final String PUBLIC = "public";

    public static final List<String> DEFAULT_PATH = List.of(PUBLIC);

    /** Gateways compute what these hold. */
    public static final List<String> SYSTEM_SCHEMAS = List.of("pg_catalog", "information_schema", "freshet");

    private final long version;

    // Only a CatalogEdit changes these, before anybody else has the catalog.
    final SortedSet<String> sources = new TreeSet<>();
    final Map<String, SourceDef> followed = new TreeMap<>();
    final Map<Long, Long> followedRevisions = new TreeMap<>();
    private final Map<Long, TableDef> tables = new LinkedHashMap<>();
    private final Map<TableName, TableDef> tablesByName = new HashMap<>();
    private final Map<Long, TableDef> tablesByRelation = new HashMap<>();
    /** The identities that release 0.2.0 gave to several tables, until their source's next snapshot. */
    private final Set<Long> sharedRelations = new HashSet<>();

    final ViewNames views = new ViewNames(List.of());
    final Replacements replacements = new Replacements(views);
    final KeptViews kept = new KeptViews(this);
    final Map<Long, IndexDef> indexes = new LinkedHashMap<>();
    final Map<Long, SinkDef> sinks = new LinkedHashMap<>();
    final Map<CatalogEntry.Key, Property> properties = new LinkedHashMap<>();
    final Map<Long, SchemaDef> madeSchemas = new LinkedHashMap<>();
    private final Map<String, Long> schemasByName = new HashMap<>();
    private final Map<Long, InlinedDef> inlined = new LinkedHashMap<>();
    private final Map<String, InlinedDef.PlainView> plainViews = new HashMap<>();
    private final Rights rights = new Rights(this);
    Roles roles;
    private volatile @Nullable Map<Long, List<IndexDef>> indexesByRelation;
    private volatile @Nullable Map<Long, List<Property.Setting>> settings;

    /** In a {@link #preview}, the catalog that it was made from. */
    private @Nullable Catalog previewed;

    private record TableName(String source, String name) {}

    /** A catalog in a form that {@code Codec} can encode. */
    public record Snapshot(long version, List<CatalogEntry> entries) {}

    private Catalog(long version, List<CatalogEntry> entries) {
        this.version = version;
        List<RoleDef> allRoles = new ArrayList<>();
        for (CatalogEntry entry : entries) {
            switch (entry) {
                case CatalogEntry.Source(String name) -> sources.add(name);
                case CatalogEntry.Followed(SourceDef source, long revision) -> {
                    sources.add(source.name());
                    followed.put(source.name(), source);
                    followedRevisions.put(source.id(), revision);
                }
                case CatalogEntry.Table(TableDef table) -> add(table);
                case CatalogEntry.View named when named.stage() == CatalogEntry.Kind.VIEW -> views.put(named.view());
                case CatalogEntry.View _,
                        CatalogEntry.Request _,
                        CatalogEntry.Closing _,
                        CatalogEntry.Frozen _,
                        CatalogEntry.Ending _ -> replacements.load(entry);
                case CatalogEntry.Index(IndexDef index) -> indexes.put(index.id(), index);
                case CatalogEntry.Role(RoleDef role) -> allRoles.add(role);
                case CatalogEntry.Schema(SchemaDef schema) -> add(schema);
                case CatalogEntry.Inlined(InlinedDef definition) -> add(definition);
                case CatalogEntry.Sink(SinkDef sink) -> sinks.put(sink.id(), sink);
                case CatalogEntry.Kept(KeptView view) -> kept.add(view);
                case Property property -> set(property);
            }
        }
        this.roles = Roles.of(allRoles);
    }

    public static Catalog empty(Collection<String> sources) {
        return new Catalog(
                0,
                Stream.<CatalogEntry>concat(
                                sources.stream().map(CatalogEntry.Source::new),
                                Roles.INITIAL.all().stream().map(CatalogEntry.Role::new))
                        .toList());
    }

    public static Catalog of(Snapshot snapshot) {
        return new Catalog(snapshot.version, snapshot.entries);
    }

    public Snapshot snapshot() {
        return new Snapshot(version, entries());
    }

    /** All of it. Each view comes after those that it reads. */
    public List<CatalogEntry> entries() {
        List<CatalogEntry> all = new ArrayList<>();
        roles.all().forEach(role -> all.add(new CatalogEntry.Role(role)));
        sources.forEach(name -> all.add(followed(name)
                .<CatalogEntry>map(source -> new CatalogEntry.Followed(source, revisionOf(source)))
                .orElseGet(() -> new CatalogEntry.Source(name))));
        tables().forEach(table -> all.add(new CatalogEntry.Table(table)));
        views().forEach(view -> all.add(new CatalogEntry.View(CatalogEntry.Kind.VIEW, view)));
        replacements.save(all::add);
        indexes().forEach(index -> all.add(new CatalogEntry.Index(index)));

        madeSchemas.values().forEach(schema -> all.add(new CatalogEntry.Schema(schema)));
        inlined().forEach(definition -> all.add(new CatalogEntry.Inlined(definition)));
        sinks().forEach(sink -> all.add(new CatalogEntry.Sink(sink)));
        kept.all().forEach(view -> all.add(new CatalogEntry.Kept(view)));
        properties.values().stream()
                .sorted(Comparator.comparing(property -> property.key().kind()))
                .forEach(all::add);
        return all;
    }

    /** The object with this id. That of a table or view is its relation. */
    public Optional<CatalogObject> object(long id) {
        return CatalogObject.find(id, this);
    }

    public boolean has(long object) {
        return hasRelation(object)
                || object == CatalogObject.DATABASE.id()
                || madeSchemas.containsKey(object)
                || object(object).isPresent();
    }

    /** Its tables, views and functions. */
    public List<CatalogObject> objectsIn(String schema) {
        return Stream.of(
                        tablesOf(schema).stream().map(this::relationOf),
                        views().stream().map(ViewDef::relation),
                        inlined.keySet().stream())
                .flatMap(ids -> ids.flatMap(id -> object(id).stream()))
                .filter(object -> schema.equals(object.schema()))
                .toList();
    }

    /** Those of a table or view. Other objects have none. */
    public List<ColumnDef> columnsOf(long relation) {
        return viewOfRelation(relation)
                .map(ViewDef::columns)
                .or(() -> tableOfRelation(relation).map(TableDef::visibleColumns))
                .or(() -> inlined(relation).map(InlinedDef::columns))
                .orElse(List.of());
    }

    public Rights rights() {
        return rights;
    }

    public <T extends Property> Stream<T> properties(Class<T> kind) {
        return properties.values().stream().filter(kind::isInstance).map(kind::cast);
    }

    /** Those of the database, and then the role's own. */
    public List<Property.Setting> settingsOf(long role) {
        Map<Long, List<Property.Setting>> known = settings;
        if (known == null) {
            known = properties(Property.Setting.class).collect(Collectors.groupingBy(Property::object));
            settings = known;
        }
        return Stream.concat(
                        known.getOrDefault(CatalogObject.DATABASE.id(), List.of()).stream(),
                        known.getOrDefault(role, List.of()).stream())
                .toList();
    }

    public @Nullable Property property(CatalogEntry.Kind kind, long object, String part) {
        return properties.get(new CatalogEntry.Key(kind, object, part));
    }

    /** The last version in which a name came to stand for other rows. Each moment names it, and is not shown under the names of an earlier one. */
    public long namesVersion() {
        return property(CatalogEntry.Kind.NAMES_VERSION, 0, "") instanceof Property.NamesVersion known
                ? known.version()
                : 0;
    }

    /** The plain views and functions. */
    public Collection<InlinedDef> inlined() {
        return Collections.unmodifiableCollection(inlined.values());
    }

    public Optional<InlinedDef> inlined(long id) {
        return Optional.ofNullable(inlined.get(id));
    }

    /** By the name that {@link QualifiedName#toString} gives. */
    public Optional<InlinedDef.PlainView> plainView(String name) {
        return Optional.ofNullable(plainViews.get(name));
    }

    public List<InlinedDef.Function> functions(QualifiedName name) {
        return inlined().stream()
                .flatMap(each -> each instanceof InlinedDef.Function function
                                && function.name().equals(name)
                        ? Stream.of(function)
                        : Stream.empty())
                .toList();
    }

    /** The names of all but the {@link #SYSTEM_SCHEMAS}. */
    public List<String> schemas() {
        return Stream.of(
                        Stream.of(PUBLIC),
                        sources.stream(),
                        madeSchemas.values().stream().map(SchemaDef::name))
                .flatMap(names -> names)
                .toList();
    }

    /** Whether CREATE SCHEMA made the schema with this id. */
    public boolean isMade(long schema) {
        return madeSchemas.containsKey(schema);
    }

    /** See {@link Property.Version}. */
    public long versionOf(long object) {
        return property(CatalogEntry.Kind.VERSION, object, "") instanceof Property.Version known ? known.number() : 0;
    }

    /** The id of the table, view or index that has this name. */
    public Optional<Long> relationNamed(QualifiedName name) {
        return table(name.schema(), name.name())
                .map(this::relationOf)
                .or(() -> view(name.toString())
                        .filter(view -> view.qualifiedName().equals(name))
                        .map(ViewDef::relation))
                .or(() -> plainView(name.toString())
                        .filter(view -> view.name().equals(name))
                        .map(InlinedDef::id))
                .or(() -> indexes.values().stream()
                        .filter(index -> index.name().equals(name.name())
                                && hasRelation(index.relation())
                                && nameOf(index).equals(name))
                        .findFirst()
                        .map(IndexDef::id));
    }

    /** A schema's id. Those that no statement makes have negative ones. */
    public Optional<Long> schemaNamed(String name) {
        return followed(name)
                .map(SourceDef::id)
                .or(() -> Optional.ofNullable(schemasByName.get(name)))
                .or(() -> name.equals(PUBLIC) || sources.contains(name)
                        ? Optional.of(Hashing.hash(name.getBytes(StandardCharsets.UTF_8)) | Long.MIN_VALUE)
                        : Optional.empty());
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
        requireNoSchema(name);
    }

    void requireNoSchema(String name) {
        if (schemaNamed(name).isPresent() || SYSTEM_SCHEMAS.contains(name)) {
            throw new SqlException(SqlState.DUPLICATE_SCHEMA, "schema \"" + name + "\" already exists");
        }
    }

    /** PostgreSQL may give a table of its source any name at any time, so nothing else lives there. */
    void requireOwnSchema(String name) {
        if (schemaNamed(name).isEmpty()) {
            throw new SqlException(SqlState.INVALID_SCHEMA_NAME, "schema \"" + name + "\" does not exist");
        }
        if (followed.containsKey(name)) {
            throw SqlException.unsupported("a view or function in the schema of followed source " + name);
        }
    }

    /** Tables, views and indexes share their schema's names. HTTP could not tell view b of schema a from "a.b" in public, so those clash too. */
    void requireFree(QualifiedName name) {
        if (relationNamed(name).isPresent()) {
            throw CatalogEdit.duplicate(name.name());
        }
        view(name.toString())
                .map(ViewDef::qualifiedName)
                .or(() -> plainView(name.toString()).map(InlinedDef::name))
                .ifPresent(other -> {
                    throw new SqlException(
                            SqlState.DUPLICATE_TABLE,
                            "relation " + other.quoted() + " already exists, and " + name.quoted()
                                    + " could not be told from it over HTTP or in metrics");
                });
    }

    void requireFree(QualifiedName function, List<SqlType> signature) {
        if (functions(function).stream().anyMatch(other -> other.signature().equals(signature))) {
            throw new SqlException(
                    SqlState.DUPLICATE_FUNCTION,
                    "function \"" + function.name() + "\" already exists with same argument types");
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

    /** All that workers compute and stores keep: those views, kept ones, retired definitions and drafts, in the same kind of order. */
    public List<ViewDef> runningViews() {
        return Stream.of(views(), kept.running(), replacements.retired(), replacements.drafts())
                .flatMap(Collection::stream)
                .toList();
    }

    public Replacements replacements() {
        return replacements;
    }

    public KeptViews kept() {
        return kept;
    }

    public Collection<SinkDef> sinks() {
        return Collections.unmodifiableCollection(sinks.values());
    }

    public Optional<SinkDef> sink(long id) {
        return Optional.ofNullable(sinks.get(id));
    }

    public Optional<SinkDef> sink(String name) {
        return sinks().stream().filter(sink -> sink.name().equals(name)).findFirst();
    }

    public List<IndexDef> indexes() {
        return List.copyOf(indexes.values());
    }

    public List<IndexDef> indexesOf(ViewDef view) {
        return indexesOn(view.relation()).stream()
                .filter(index -> index.fits(view))
                .toList();
    }

    public List<IndexDef> indexesOf(TableDef table) {
        return indexesOn(table.id());
    }

    private List<IndexDef> indexesOn(long relation) {
        Map<Long, List<IndexDef>> known = indexesByRelation;
        if (known == null) {
            known = indexes.values().stream().collect(Collectors.groupingBy(IndexDef::relation));
            indexesByRelation = known;
        }
        return known.getOrDefault(relation, List.of());
    }

    /** An index is in its relation's schema. */
    QualifiedName nameOf(IndexDef index) {
        return new QualifiedName(
                viewOfRelation(index.relation())
                        .map(view -> view.qualifiedName().schema())
                        .or(() -> table(index.relation()).map(TableDef::source))
                        .orElse(PUBLIC),
                index.name());
    }

    public Optional<TableDef> table(long id) {
        return Optional.ofNullable(tables.get(id));
    }

    public Optional<TableDef> table(String source, String name) {
        return Optional.ofNullable(tablesByName.get(new TableName(source, name)));
    }

    /** The present copy of a table. */
    public Optional<TableDef> tableOfRelation(long relation) {
        return Optional.ofNullable(tablesByRelation.get(relation))
                .filter(_ -> !sharedRelations.contains(relation))
                .or(() -> table(relation).filter(table -> sharedRelations.contains(table.relation())));
    }

    /** What grants and views know a table by. Tables that were given one identity go by the ids of those copies instead. */
    public long relationOf(TableDef table) {
        return tableOfRelation(table.id()).isPresent() ? table.id() : table.relation();
    }

    /** Whether a grant on this is kept. */
    boolean hasRelation(long relation) {
        return tableOfRelation(relation).isPresent()
                || sharedRelations.contains(relation)
                || views.ofRelation(relation) != null
                || inlined.containsKey(relation);
    }

    /** That of the last {@link CatalogChange.FollowTables} for the source, or 0. */
    public long revisionOf(SourceDef source) {
        return followedRevisions.getOrDefault(source.id(), 0L);
    }

    /** This catalog with other tables in a source, for planning its views again. They are left as they are. */
    public Catalog withTables(String source, List<TableDef> others) {
        return withTables(source, others, Set.of());
    }

    /** The same, with the identities that {@link CatalogChange.FollowTables} has lost. */
    public Catalog withTables(String source, List<TableDef> others, Set<Long> lost) {
        Catalog ahead = new Catalog(version, entries());
        ahead.setTables(source, others, lost);
        return ahead;
    }

    /** Any of the {@link #runningViews}. */
    public Optional<ViewDef> view(long id) {
        ViewDef named = views.withId(id);
        ViewDef found = named == null ? replacements.unnamed(id) : named;
        return Optional.ofNullable(found == null ? kept.withId(id) : found);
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
        return view(id).map(ViewDef::relation)
                .or(() -> table(id).map(this::relationOf))
                .orElse(id);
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
                .filter(view -> ColumnUse.reads(view.guardedPlan(), table.id(), place))
                .toList();
    }

    /** The given views and every view that they read, at any depth, each after the views that it reads. */
    public List<ViewDef> withDependencies(Collection<ViewDef> roots) {
        Set<Long> needed = new HashSet<>();
        roots.forEach(root -> needed.add(root.id()));
        List<ViewDef> all = runningViews();
        for (ViewDef view : all.reversed()) {
            if (needed.contains(view.id())) {
                needed.addAll(view.plan().scannedIds());
            }
        }
        return all.stream().filter(view -> needed.contains(view.id())).toList();
    }

    /** The sources that a plan reads, directly or through views, in alphabetical order. Time may be one. */
    public List<String> sourcesOf(Plan plan) {
        return sourcesOf(plan, views::require);
    }

    static List<String> sourcesOf(Plan plan, Function<Plan.ViewScan, ViewDef> views) {
        SortedSet<String> read = new TreeSet<>();
        plan.find(Plan.TableScan.class).forEach(scan -> read.add(scan.table().source()));
        plan.find(Plan.ViewScan.class)
                .forEach(scan -> read.addAll(views.apply(scan).sources()));
        plan.mapExpressions(expression -> {
            if (Exprs.usesNow(expression)) {
                read.add(Frontier.TIME);
            }
            return expression;
        });
        return List.copyOf(read);
    }

    /** The sources of a materialized view, or of those that a plain view or function reads at any depth. */
    public SortedSet<String> storedSourcesOf(long object) {
        SortedSet<String> read = new TreeSet<>();
        partsOf(object).forEach(part -> viewOfRelation(part).ifPresent(view -> read.addAll(view.sources())));
        return read;
    }

    /** The object, and all that a query of it reaches through plain views and functions. */
    Set<Long> partsOf(long object) {
        Set<Long> parts = new TreeSet<>(List.of(object));
        for (Deque<Long> left = new ArrayDeque<>(parts); !left.isEmpty(); ) {
            inlined(left.remove())
                    .ifPresent(
                            inner -> inner.query().inputs().filter(parts::add).forEach(left::add));
        }
        return parts;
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
        Catalog then = new Catalog(version, entries());
        for (ViewDef view : views()) {
            ViewDef counting = definitionAt(view, seq);
            then.views.put(counting);
            if (!counting.isWrittenAs(view)) {
                then.set(new Property.Version(view.relation(), versionOf(view.relation()) - 1));
            }
        }
        return then;
    }

    /** This catalog as the transaction that made these requests sees it: as if they had been switched to. */
    public Catalog preview(Collection<ViewDef> requested) {
        Catalog ahead = new Catalog(version, entries());
        ahead.previewed = this;
        replacements.switchesOf(requested).forEach(members -> members.forEach(ahead.replacements::promote));
        return ahead;
    }

    /** For a listing, which must not have the rest of a transaction without the definitions that it gave views. Their switch is logged later. */
    public Catalog withCommittedViews() {
        List<ViewDef> committed = replacements.committed();
        return committed.isEmpty() ? this : preview(committed);
    }

    /** The definition that has this view's name for now. It is another only in a {@link #preview}. */
    public ViewDef beforeSwitch(ViewDef view) {
        return previewed == null
                ? view
                : previewed.viewOfRelation(view.relation()).orElseThrow();
    }

    /** With the closing switches made, for a new history. Until then, views may be planned for tables that are gone. */
    public Catalog switched() {
        Map<Long, Frontier> closing = new HashMap<>();
        replacements.drafts().stream()
                .filter(replacements::isInevitable)
                .forEach(draft -> closing.put(draft.id(), Frontier.EMPTY));
        List<List<Long>> switches = replacements.switches().stream()
                .map(members -> members.stream().map(ViewDef::id).toList())
                .filter(closing.keySet()::containsAll)
                .toList();
        return apply(List.of(new CatalogChange.CloseSwitches(switches), new CatalogChange.SwitchViews(0, closing)));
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
        return apply(changes, next -> new Births(next).record(this, changes));
    }

    /** Like {@link #apply}, for a version that is only looked at. It gets no births, since those ask for rights, which may look at it. */
    Catalog suppose(List<CatalogChange> changes) {
        return apply(changes, _ -> {});
    }

    private Catalog apply(List<CatalogChange> changes, Consumer<Catalog> recordBirths) {
        Catalog next = new Catalog(version + 1, entries());
        new CatalogEdit(next).make(changes);
        new EndedRuns(this, next).record();
        recordBirths.accept(next);
        new FormerNames(next).settle(this);
        return next;
    }

    void set(Property property) {
        properties.put(property.key(), property);
    }

    void setTables(String source, List<TableDef> others, Set<Long> lost) {
        List<TableDef> before = tablesOf(source);
        before.forEach(this::remove);
        others.forEach(this::add);
        InlinedInputs.follow(this, source, before, lost);
    }

    void removeSchema(long id) {
        schemasByName.values().remove(id);
        madeSchemas.remove(id);
    }

    void removeInlined(long id) {
        if (inlined.remove(id) instanceof InlinedDef.PlainView view) {
            plainViews.remove(view.name().toString());
        }
    }

    void add(SchemaDef schema) {
        SchemaDef old = madeSchemas.put(schema.id(), schema);
        if (old != null) {
            schemasByName.remove(old.name());
        }
        schemasByName.put(schema.name(), schema.id());
    }

    void add(InlinedDef definition) {
        if (inlined.put(definition.id(), definition) instanceof InlinedDef.PlainView old) {
            plainViews.remove(old.name().toString());
        }
        if (definition instanceof InlinedDef.PlainView view) {
            plainViews.put(view.name().toString(), view);
        }
    }

    void add(TableDef table) {
        TableDef other = tablesByRelation.put(table.relation(), table);
        if (other != null && other.id() != table.id()) {
            sharedRelations.add(table.relation());
        }
        tables.put(table.id(), table);
        tablesByName.put(new TableName(table.source(), table.name()), table);
    }

    Stream<ViewDef> definitions() {
        return Stream.concat(views().stream(), replacements.requested().stream());
    }

    void remove(TableDef table) {
        tables.remove(table.id());
        tablesByRelation.remove(table.relation());
        sharedRelations.remove(table.relation());
        tablesByName.remove(new TableName(table.source(), table.name()));
    }
}
