package io.freshet.pgcatalog;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.IndexDef;
import io.freshet.catalog.InlinedDef;
import io.freshet.catalog.Property;
import io.freshet.catalog.QualifiedName;
import io.freshet.catalog.Rights;
import io.freshet.catalog.Trades;
import io.freshet.catalog.access.Privilege;
import io.freshet.catalog.access.RoleDef;
import io.freshet.catalog.access.Roles;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.SortKey;
import io.freshet.plan.TableDef;
import io.freshet.sql.bound.SystemObjects;
import io.freshet.sql.rel.Lists;
import java.lang.ref.SoftReference;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What one role may see of one catalog. */
public final class Image {
    private static final int MOST_KEPT = 16;

    /** The latest first. */
    private static final Deque<SoftReference<@Nullable Image>> KEPT = new ArrayDeque<>();

    /** The catalog that it was asked for. */
    private final Catalog origin;

    final Catalog catalog;
    final long role;
    final Oids oids;

    /** What stored queries may name besides, for writing them out. */
    final SystemObjects system;

    /** The OID of each schema. */
    final Map<String, Long> schemas = new LinkedHashMap<>();

    /** The tables and views. */
    final List<Relation> relations = new ArrayList<>();

    private final EnumNamesakes namesakes;
    private final Map<Long, Relation> byOid = new HashMap<>();
    private final Map<QualifiedName, Relation> byName = new HashMap<>();
    private final Map<Long, Relation.Indexed> indexes = new LinkedHashMap<>();
    private final Map<Object, Object> computed = new ConcurrentHashMap<>();

    private Image(Catalog origin, long role, SystemObjects system) {
        this.system = system;
        this.origin = origin;
        this.catalog = new Trades(origin).asStated();
        this.role = role;
        this.oids = new Oids(catalog);
        this.namesakes = new EnumNamesakes(catalog);
    }

    /** It has only what is built in. */
    static Image ofBuiltIns() {
        Image image = new Image(Catalog.empty(List.of()), Roles.FIRST_USER.id(), SystemObjects.NONE);
        image.schemas.putAll(Schemas.BUILT_IN);
        SystemTables.all().forEach(image::add);
        return image;
    }

    /** One that is ready, if there is one. */
    @SuppressWarnings("ReferenceEquality") // Two transactions' uncommitted catalogs may have the same version.
    public static Optional<Image> kept(Catalog catalog, long role) {
        synchronized (KEPT) {
            return KEPT.stream()
                    .flatMap(kept -> Stream.ofNullable(kept.get()))
                    .filter(image -> image.origin == catalog && image.role == role)
                    .findAny();
        }
    }

    /** Takes time in proportion to the catalog. */
    public static Image of(Catalog catalog, long role, SystemObjects system) {
        Image image = new Image(catalog, role, system);
        image.list();
        synchronized (KEPT) {
            KEPT.removeIf(kept -> Stream.ofNullable(kept.get()).allMatch(other -> other.role == role));
            KEPT.addFirst(new SoftReference<>(image));
            if (KEPT.size() > MOST_KEPT) {
                KEPT.removeLast();
            }
        }
        return image;
    }

    private void list() {
        Rights rights = catalog.rights();
        List<String> sources = rights.sourcesOf(role);
        for (String schema : catalog.schemas()) {
            long id = catalog.schemaNamed(schema).orElseThrow();
            if (sources.contains(schema)
                    || catalog.rights()
                            .allows(
                                    role,
                                    catalog.sources().contains(schema) ? Privilege.CREATE : Privilege.USAGE,
                                    id)) {
                schemas.put(schema, oids.of(id));
            }
        }
        rights.tablesOf(role).forEach(this::add);
        catalog.views().stream()
                .filter(view -> rights.mayUse(role, catalog.relationOf(view.relation())))
                .forEach(view -> add(
                        view.relation(),
                        Relation.MATERIALIZED_VIEW,
                        view.qualifiedName(),
                        namesakes.listed(view.columns()),
                        indexes(catalog.indexesOf(view), view.columns())));
        for (InlinedDef view : catalog.inlined()) {
            if (view instanceof InlinedDef.PlainView && rights.mayUse(role, catalog.relationOf(view.id()))) {
                add(view.id(), Relation.VIEW, view.name(), namesakes.listed(view.columns()), List.of());
            }
        }
    }

    private List<Relation.Index> indexes(List<IndexDef> own, List<ColumnDef> columns) {
        return Lists.map(
                own,
                index ->
                        new Relation.Index(index.id(), oids.of(index.id()), index.name(), false, index.order(columns)));
    }

    private void add(TableDef table) {
        long id = catalog.relationOf(table);
        List<Relation.Column> columns = new ArrayList<>();
        for (ColumnDef column : namesakes.listed(table.columns())) {
            int place = columns.size();
            boolean dropped = table.dropped().contains(place);
            columns.add(new Relation.Column(
                    place + 1,
                    Sequence.withFreeName(
                            column,
                            table.source(),
                            name -> byName.containsKey(name)
                                    || catalog.relationNamed(name).isPresent()),
                    dropped ? 0 : column.type().oid(),
                    dropped ? 0 : oids.of(Oids.columnId(catalog, table, place)),
                    dropped));
        }
        List<SortKey> key = Lists.map(table.primaryKey(), SortKey::ascending);
        add(new Relation(
                id,
                oids.of(id),
                Relation.TABLE,
                table.source(),
                table.name(),
                columns,
                Lists.concat(
                        key.isEmpty()
                                ? List.of()
                                : List.of(new Relation.Index(id, oids.of(id) + 1, table.keyConstraint(), true, key)),
                        indexes(catalog.indexesOf(table), table.columns()))));
    }

    private void add(long id, char kind, QualifiedName name, List<ColumnDef> columns, List<Relation.Index> own) {
        add(new Relation(id, oids.of(id), kind, name.schema(), name.name(), Relation.numbered(columns), own));
    }

    private void add(Relation relation) {
        relations.add(relation);
        relation.indexed().forEach(index -> indexes.put(index.index().oid(), index));
        relation.withParts().forEach(each -> {
            byOid.put(each.oid(), each);
            byName.put(each.qualifiedName(), each);
        });
    }

    /** Computes something once. Two threads may both do it, since it may take long, and need other such things. */
    @SuppressWarnings("unchecked") // A key always stands for the same type.
    <T> T once(Object key, Supplier<T> compute) {
        Object known = computed.get(key);
        if (known == null) {
            known = compute.get();
            computed.put(key, known);
        }
        return (T) known;
    }

    boolean has(Object key) {
        return computed.containsKey(key);
    }

    Stream<Relation> relations(char kind) {
        return relations.stream().filter(relation -> relation.kind() == kind);
    }

    Stream<Relation> withParts() {
        return relations.stream().flatMap(Relation::withParts);
    }

    Collection<Relation.Indexed> indexes() {
        return indexes.values();
    }

    Optional<Relation.Indexed> index(long oid) {
        return Optional.ofNullable(indexes.get(oid));
    }

    /** The catalogs' own are found too. */
    Optional<Relation> relation(long oid) {
        return Optional.ofNullable(byOid.get(oid)).or(() -> SystemTables.find(oid));
    }

    Optional<Relation> relation(QualifiedName name) {
        return Optional.ofNullable(byName.get(name)).or(() -> SystemTables.find(name));
    }

    long schemaOid(String schema) {
        Long known = schemas.getOrDefault(schema, Schemas.BUILT_IN.get(schema));
        return known != null ? known : oids.of(catalog.schemaNamed(schema).orElseThrow());
    }

    Optional<String> schema(long oid) {
        Map<Long, String> names = once(
                "schemas by OID",
                () -> Stream.of(Schemas.BUILT_IN, schemas)
                        .flatMap(each -> each.entrySet().stream())
                        .collect(Collectors.toMap(Map.Entry::getValue, Map.Entry::getKey, (first, _) -> first)));
        return Optional.ofNullable(names.get(oid));
    }

    public boolean actsAs(long other) {
        return catalog.roles().actsAs(role, other);
    }

    boolean isSuperuser() {
        return catalog.roles().isSuperuser(role);
    }

    /** The roles whose names it is told, by their OIDs: itself, the first user, and the owners that it can act as. A superuser is told all. */
    Map<Long, RoleDef> roles() {
        return once("roles", () -> {
            Set<Long> owners = catalog.properties(Property.Owner.class)
                    .map(Property.Owner::role)
                    .collect(Collectors.toSet());
            return catalog.roles().all().stream()
                    .filter(each -> each.id() != Roles.PUBLIC.id())
                    .filter(each -> isSuperuser()
                            || each.id() == role
                            || each.id() == Roles.FIRST_USER.id()
                            || (owners.contains(each.id()) && actsAs(each.id())))
                    .collect(Collectors.toMap(
                            each -> oids.of(each.id()), each -> each, (first, _) -> first, LinkedHashMap::new));
        });
    }

    /** The name of a role that it is told of, or can act as. */
    public Optional<String> nameOfRole(long id) {
        return roleName(oids.of(id))
                .or(() -> catalog.roles().find(id).filter(_ -> actsAs(id)).map(RoleDef::name));
    }

    public long roleOid(long id) {
        return oids.of(id);
    }

    Optional<String> roleName(long oid) {
        return Optional.ofNullable(roles().get(oid)).map(RoleDef::name);
    }

    long ownerOid(long object) {
        return oids.of(catalog.rights().ownerOf(object));
    }

    Optional<String> ownerName(long object) {
        return roleName(ownerOid(object));
    }
}
