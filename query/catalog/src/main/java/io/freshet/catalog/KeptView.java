package io.freshet.catalog;

import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What is left of a view that has been dropped, for an identical one to adopt. See {@link KeptViews}.
 *
 * @param stored its definition, if it was materialized
 * @param plain its definition, if it was not
 * @param version its {@link Property.Version}, which subscribers know it by
 * @param naming what its name refused to resume
 * @param droppedIn a version of the catalog
 */
public record KeptView(
        long object,
        QualifiedName name,
        @Nullable ViewDef stored,
        InlinedDef.@Nullable PlainView plain,
        long version,
        Property.@Nullable Naming naming,
        long droppedIn) {
    /** The id of its rows, or the edition of its text. */
    long definition() {
        return stored != null ? stored.id() : plain != null ? plain.query().edition() : 0;
    }

    boolean reads(String source) {
        return (stored != null && stored.sources().contains(source))
                || (plain != null
                        && plain.query().references().stream()
                                .anyMatch(input -> input.schema().equals(source)));
    }

    /** The ids of the objects that it is made of. */
    Stream<Long> inputs() {
        return Stream.concat(
                        Stream.ofNullable(stored).flatMap(Dependents::inputsOf),
                        Stream.ofNullable(plain).flatMap(view -> view.query().inputs()))
                // The reference that lists a query's enums is to no object.
                .filter(id -> id != 0);
    }
}
