package io.freshet.catalog;

import io.freshet.catalog.access.Need;
import io.freshet.catalog.access.Privilege;
import io.freshet.catalog.access.RoleChange;
import io.freshet.catalog.access.RoleDef;
import io.freshet.catalog.access.Roles;
import io.freshet.core.SqlError;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.plan.TableDef;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What each role may do with a catalog's objects, by grant or as their owner. */
public final class Rights {
    private final Catalog catalog;

    private volatile @Nullable SwappedInputs swappedInputs;

    /** The views and rollups whose owners may no longer read all that they are made of, and those that are made of such. */
    private volatile @Nullable Set<Long> withheld;

    Rights(Catalog catalog) {
        this.catalog = catalog;
    }

    /** It is worked out once, since it is asked about each input of each stored query. */
    public SwappedInputs swappedInputs() {
        SwappedInputs known = swappedInputs;
        if (known == null) {
            known = new SwappedInputs(catalog);
            swappedInputs = known;
        }
        return known;
    }

    /** An index belongs to whoever owns its view. */
    public long ownerOf(long object) {
        IndexDef index = catalog.indexes.get(object);
        return catalog.property(CatalogEntry.Kind.OWNER, index != null ? index.relation() : object, "")
                        instanceof Property.Owner owner
                ? owner.role()
                : Roles.FIRST_USER.id();
    }

    /** Only superusers own the database. */
    public boolean owns(long role, long object) {
        long owner = ownerOf(object);
        return owner == Roles.FIRST_USER.id()
                ? catalog.roles().isSuperuser(role)
                : catalog.roles().actsAs(role, owner);
    }

    /** Every role may use the schemas that no statement has made. */
    public boolean allows(long role, Privilege privilege, long object) {
        return catalog.roles().allows(role, privilege, object)
                || (owns(role, object) && !isRenounced(privilege, object))
                || (privilege == Privilege.USAGE && !catalog.madeSchemas.containsKey(object));
    }

    /** See {@link Property.Renounced}. */
    public List<Privilege> renounced(long object) {
        return Stream.of(Privilege.values())
                .filter(privilege -> isRenounced(privilege, object))
                .toList();
    }

    private boolean isRenounced(Privilege privilege, long object) {
        return catalog.property(CatalogEntry.Kind.RENOUNCED, object, privilege.name()) != null;
    }

    /** Whether a role owns a table or view, or has any privilege on it. */
    public boolean mayUse(long role, long relation) {
        return owns(role, relation)
                || Privilege.ON_RELATIONS.stream().anyMatch(privilege -> allows(role, privilege, relation));
    }

    /** The materialized views that the role may select from. */
    public List<ViewDef> viewsOf(long role) {
        return catalog.views().stream()
                .filter(view -> allows(role, Privilege.SELECT, view.relation()))
                .toList();
    }

    /** The tables on which the role has any privilege. */
    public List<TableDef> tablesOf(long role) {
        return catalog.tables().stream()
                .filter(table -> mayUse(role, catalog.relationOf(table.id())))
                .toList();
    }

    /** The sources behind the role's views and tables. */
    public List<String> sourcesOf(long role) {
        if (catalog.roles().isSuperuser(role)) {
            return List.copyOf(catalog.sources());
        }
        List<ViewDef> views = viewsOf(role);
        List<TableDef> tables = tablesOf(role);
        return catalog.sources().stream()
                .filter(source -> views.stream().anyMatch(view -> view.sources().contains(source))
                        || tables.stream().anyMatch(table -> table.source().equals(source)))
                .toList();
    }

    /** A materialized view or a rollup never stops reading its inputs, so it is shown only while its owner may read them. */
    public boolean mayRead(long role, long relation) {
        return catalog.roles().isSuperuser(role)
                || (allows(role, Privilege.SELECT, relation) && !withheld().contains(relation));
    }

    /** Fails with 42501 unless the role has what is needed. */
    public void check(long role, Need need) {
        if (catalog.roles().isSuperuser(role)) {
            return;
        }
        long object = catalog.relationOf(need.object());
        if (!allows(role, need.privilege(), object)) {
            throw denied(object, null);
        }
        // A write to a rollup tells of its rows too, and can keep its table's from expiring.
        if ((need.privilege() == Privilege.SELECT
                        || Property.Rollup.of(object, catalog).isPresent())
                && withheld().contains(object)) {
            throw denied(object, "Its owner may no longer read all that it is made of.");
        }
    }

    private SqlException denied(long object, @Nullable String detail) {
        return new SqlError(
                        SqlState.INSUFFICIENT_PRIVILEGE,
                        "permission denied for "
                                + catalog.object(object)
                                        .map(found -> found.kind() + " " + found.name())
                                        .orElse("a relation that has been dropped"),
                        detail)
                .toException();
    }

    /** Of the schemas that a session's {@code search_path} lists, those in which its role's names are looked up. */
    public List<String> searchPath(long role, List<String> listed) {
        if (listed.equals(Catalog.DEFAULT_PATH)) {
            return Catalog.DEFAULT_PATH;
        }
        return schemasListed(role, listed).stream()
                .filter(name -> Catalog.SYSTEM_SCHEMAS.contains(name)
                        || catalog.schemaNamed(name)
                                .filter(id -> allows(role, Privilege.USAGE, id))
                                .isPresent())
                .toList();
    }

    /** The same, with those that don't exist or that it may not use. */
    public List<String> schemasListed(long role, List<String> listed) {
        return listed.stream()
                .map(name -> name.equals("$user")
                        ? catalog.roles().find(role).map(RoleDef::name).orElse("")
                        : name)
                .distinct()
                .toList();
    }

    /** The grants that a relation gets when this role makes it in this schema. */
    public List<RoleChange.SetPrivileges> defaultGrants(long owner, long schema, long relation) {
        return catalog.properties(Property.DefaultGrant.class)
                .filter(rule -> applies(rule, owner, schema))
                .map(rule -> new RoleChange.SetPrivileges(
                        rule.grantee(), List.of(relation), List.of(rule.privilege()), true))
                .toList();
    }

    static boolean applies(Property.DefaultGrant rule, long owner, long schema) {
        return rule.object() == owner && (rule.scope() == schema || rule.scope() == CatalogObject.DATABASE.id());
    }

    boolean isWithheld(long relation) {
        return withheld().contains(relation);
    }

    private Set<Long> withheld() {
        Set<Long> known = withheld;
        if (known == null) {
            known = findWithheld();
            withheld = known;
        }
        return known;
    }

    private Set<Long> findWithheld() {
        Trades trades = new Trades(catalog);
        Map<Long, Long> traded = new HashMap<>();
        trades.telling().forEach(trade -> {
            traded.put(trade.object(), trade.twin());
            traded.put(trade.twin(), trade.object());
        });
        Set<Long> found = new HashSet<>();
        if (!traded.isEmpty()) {
            trades.asStated().rights().withheld().forEach(id -> found.add(traded.getOrDefault(id, id)));
            return found;
        }
        for (ViewDef view : catalog.views()) {
            long owner = ownerOf(view.relation());
            if (!(catalog.roles().isSuperuser(owner) && view.words().editions().isEmpty())
                    && !mayReadAll(owner, owner, view.relation(), view.words(), view.meanings(), new HashSet<>())) {
                found.add(view.relation());
            }
        }
        // Each statement checks a plain view's owner for itself, but a subscription is bound only once.
        for (InlinedDef view : catalog.inlined()) {
            if (!view.asInvoker()
                    && !mayReadNamed(
                            ownerOf(view.id()),
                            view.id(),
                            view.query().wording(),
                            view.query().references())) {
                found.add(view.id());
            }
        }
        catalog.properties(Property.Rollup.class)
                .filter(rollup -> !mayBeFed(rollup))
                .forEach(rollup -> found.add(rollup.object()));
        // Whoever owns them, since they would pass its rows on.
        found.addAll(Dependents.of(found, catalog, swappedInputs()::statedInputs));
        return found;
    }

    private boolean mayBeFed(Property.Rollup rollup) {
        long owner = ownerOf(rollup.object());
        return (catalog.roles().isSuperuser(owner) || allows(owner, Privilege.SELECT, rollup.from()))
                && Property.Rollup.of(rollup.from(), catalog)
                        .map(this::mayBeFed)
                        .orElse(true);
    }

    private boolean mayReadNamed(long role, long query, Wording wording, List<Reference> references) {
        return references.stream()
                .filter(input ->
                        (wording.mentions().isEmpty() || wording.names(input)) && catalog.hasRelation(input.relation()))
                .flatMap(input -> swappedInputs().statedInputs(query, input.relation()).stream())
                .allMatch(input -> allows(role, Privilege.SELECT, input));
    }

    /**
     * @param caller the role for which functions and views with {@code security_invoker} read, at any depth
     * @param visited each inlined query that has been looked into, with the role that reads for it
     */
    private boolean mayReadAll(
            long caller, long role, long query, Wording wording, List<Reference> references, Set<List<Long>> visited) {
        return mayReadNamed(role, query, wording, references)
                && wording.inlined()
                        .flatMap(id -> swappedInputs().statedInputs(query, id).stream())
                        .flatMap(id -> catalog.inlined(id).stream())
                        .allMatch(inner -> {
                            long reader = inner.asInvoker() ? caller : ownerOf(inner.id());
                            return !visited.add(List.of(inner.id(), reader))
                                    || mayReadAll(
                                            caller,
                                            reader,
                                            inner.id(),
                                            inner.query().wording(),
                                            inner.query().references(),
                                            visited);
                        });
    }
}
