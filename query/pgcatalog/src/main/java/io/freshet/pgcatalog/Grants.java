package io.freshet.pgcatalog;

import io.freshet.catalog.CatalogObject;
import io.freshet.catalog.access.Privilege;
import io.freshet.catalog.access.RoleDef;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Datum;
import io.freshet.expr.value.GrantType;
import io.freshet.sql.rel.Lists;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The access lists of objects. They have the owner, everyone, and the roles whose names the reader is told. */
final class Grants {
    /** An owner's privileges, by the letter that {@code acldefault} takes for the kind of object. */
    private static final Map<Character, String> OF_OWNERS = Map.ofEntries(
            Map.entry('r', "arwdDxtm"),
            Map.entry('s', "rwU"),
            Map.entry('d', "CTc"),
            Map.entry('f', "X"),
            Map.entry('l', "U"),
            Map.entry('L', "rw"),
            Map.entry('n', "UC"),
            Map.entry('p', "sA"),
            Map.entry('t', "C"),
            Map.entry('F', "U"),
            Map.entry('S', "U"),
            Map.entry('T', "U"),
            Map.entry('c', ""));

    private static final Map<Character, String> OF_EVERYONE = Map.of('d', "Tc", 'f', "X", 'l', "U", 'T', "U");

    private Grants() {}

    /** Null if nothing has been granted. */
    static @Nullable List<Datum> ofRelation(Image image, Relation relation) {
        return listed(image, 'r', relation.id(), on(image, relation.id()));
    }

    /** With the owner's privileges, even if nothing has been granted. */
    static Stream<GrantType.Granted> allOn(Image image, Relation relation) {
        return items(
                        image,
                        'r',
                        image.ownerOid(relation.id()),
                        image.catalog.rights().renounced(relation.id()),
                        on(image, relation.id()))
                .stream()
                .flatMap(GrantType::explode);
    }

    static @Nullable List<Datum> ofSchema(Image image, String schema) {
        Long id = image.catalog.schemaNamed(schema).orElse(null);
        if (id == null) {
            return null;
        }
        Map<Long, Set<String>> granted = new LinkedHashMap<>(on(image, id));
        if (!image.catalog.isMade(id)) {
            granted.merge(0L, Set.of("USAGE"), Grants::union);
        }
        return listed(image, 'n', id, granted);
    }

    static @Nullable List<Datum> ofDatabase(Image image) {
        return listed(image, 'd', CatalogObject.DATABASE.id(), on(image, CatalogObject.DATABASE.id()));
    }

    /** What {@code acldefault} gives. */
    static List<Datum> initial(Image image, char kind, long owner) {
        if (!OF_OWNERS.containsKey(kind)) {
            throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "unrecognized object type abbreviation: " + kind);
        }
        return items(image, kind, owner, List.of(), Map.of());
    }

    /** The privileges of each grantee, by its OID. */
    static Map<Long, Set<String>> on(Image image, long object) {
        Map<Long, Map<Long, Set<String>>> byObject = image.once(Grants.class, () -> {
            Map<Long, Map<Long, Set<String>>> all = new HashMap<>();
            for (RoleDef role : image.catalog.roles().all()) {
                long grantee = image.oids.of(role.id());
                if (isShown(image, grantee)) {
                    role.grants()
                            .forEach((id, privileges) -> all.computeIfAbsent(id, _ -> new LinkedHashMap<>())
                                    .put(grantee, Set.copyOf(Lists.map(privileges, Privilege::name))));
                }
            }
            return all;
        });
        return byObject.getOrDefault(object, Map.of());
    }

    static boolean isShown(Image image, long grantee) {
        return grantee == 0 || image.roles().containsKey(grantee);
    }

    private static @Nullable List<Datum> listed(Image image, char kind, long object, Map<Long, Set<String>> granted) {
        List<Privilege> renounced = image.catalog.rights().renounced(object);
        return granted.isEmpty() && renounced.isEmpty()
                ? null
                : items(image, kind, image.ownerOid(object), renounced, granted);
    }

    static List<Datum> items(
            Image image, char kind, long owner, List<Privilege> renounced, Map<Long, Set<String>> granted) {
        Map<Long, Set<String>> all = new LinkedHashMap<>();
        all.put(0L, Set.copyOf(GrantType.privileges(OF_EVERYONE.getOrDefault(kind, ""))));
        Set<String> own = new HashSet<>(GrantType.privileges(OF_OWNERS.getOrDefault(kind, "")));
        renounced.forEach(privilege -> own.remove(privilege.name()));
        all.put(owner, own);
        all.values().removeIf(Set::isEmpty);
        granted.forEach((grantee, privileges) -> all.merge(grantee, privileges, Grants::union));
        return all.entrySet().stream()
                .map(each -> GrantType.of(
                        each.getKey(),
                        each.getKey() == 0 ? "" : name(image, each.getKey()),
                        each.getValue(),
                        owner,
                        name(image, owner)))
                .toList();
    }

    static String name(Image image, long role) {
        return image.roleName(role).orElseGet(() -> Long.toString(role));
    }

    static Set<String> union(Set<String> some, Set<String> others) {
        return Stream.concat(some.stream(), others.stream()).collect(Collectors.toSet());
    }
}
