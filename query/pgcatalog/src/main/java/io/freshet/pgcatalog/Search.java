package io.freshet.pgcatalog;

import io.freshet.catalog.CatalogObject;
import io.freshet.catalog.QualifiedName;
import io.freshet.core.SqlException;
import io.freshet.expr.function.Identifiers;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;

/** An image, as a session with this search path finds names in it. */
public record Search(Image image, List<String> path) {
    /** The first of a name's possible meanings that exists. */
    <T> Optional<T> find(List<String> parts, Function<QualifiedName, Optional<T>> existing) {
        if (parts.size() > 3 || (parts.size() == 3 && !parts.getFirst().equals(CatalogObject.DATABASE.name()))) {
            throw SqlException.unsupported("a reference to another database");
        }
        List<String> schemas = parts.size() == 1 ? Schemas.searched(path) : List.of(parts.get(parts.size() - 2));
        return schemas.stream()
                .flatMap(schema -> existing.apply(new QualifiedName(schema, parts.getLast())).stream())
                .findFirst();
    }

    /** Whether the name alone stands for it. */
    boolean isVisible(QualifiedName name, Predicate<QualifiedName> exists) {
        for (String schema : Schemas.searched(path)) {
            if (schema.equals(name.schema()) || exists.test(new QualifiedName(schema, name.name()))) {
                return schema.equals(name.schema());
            }
        }
        return false;
    }

    /** The name as a statement would write it. */
    String written(QualifiedName name, Predicate<QualifiedName> exists) {
        return isVisible(name, exists) ? Identifiers.quote(name.name()) : name.quoted();
    }

    boolean isVisible(Relation relation) {
        return isVisible(relation.qualifiedName(), this::hasRelation);
    }

    String written(Relation relation) {
        return written(relation.qualifiedName(), this::hasRelation);
    }

    Optional<Relation> relation(String name) {
        return find(Identifiers.parse(name), image::relation);
    }

    private boolean hasRelation(QualifiedName name) {
        return image.relation(name).isPresent();
    }
}
