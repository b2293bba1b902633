package io.freshet.catalog;

import java.util.List;
import java.util.Optional;

/**
 * The names that a statement has written without a schema.
 *
 * @param schemas all that its session's search path lists. Another gateway may have one that this one lacks.
 */
public record NameSearch(List<String> names, List<String> schemas) {
    public static final NameSearch NONE = new NameSearch(List.of(), List.of());

    /** With a single schema, a name is as good as a full one. */
    public static NameSearch of(List<String> names, List<String> path) {
        List<String> schemas = path.stream()
                .filter(schema -> !Catalog.SYSTEM_SCHEMAS.contains(schema))
                .toList();
        return schemas.size() < 2 ? NONE : new NameSearch(names, schemas);
    }

    /** One for which some gateway may still find something else. See {@link Property.Contested}. */
    public Optional<String> contestedIn(Catalog catalog) {
        for (String name : names) {
            for (int place = 0; place < schemas.size(); place++) {
                QualifiedName full = new QualifiedName(schemas.get(place), name);
                if (catalog.properties.containsKey(Property.Contested.keyOf(full, false))
                        || (catalog.properties.containsKey(Property.Contested.keyOf(full, true))
                                && catalog.relationNamed(full).isPresent()
                                && findsTable(name, place + 1, catalog))) {
                    return Optional.of(name);
                }
                if (catalog.relationNamed(full).isPresent()) {
                    break;
                }
            }
        }
        return Optional.empty();
    }

    /** One that stands for a built-in table, but would not if an earlier schema had got a namesake. */
    public Optional<String> hideableIn(Catalog catalog) {
        return names.stream()
                .filter(name -> catalog.relationNamed(new QualifiedName(schemas.getFirst(), name))
                                .isEmpty()
                        && findsTable(name, 1, catalog))
                .findFirst();
    }

    private boolean findsTable(String name, int from, Catalog catalog) {
        return schemas.stream().skip(from).anyMatch(schema -> isBuiltInTable(schema, name, catalog));
    }

    static boolean isBuiltInTable(String schema, String name, Catalog catalog) {
        return catalog.table(schema, name).isPresent()
                && catalog.followed(schema).isEmpty();
    }
}
