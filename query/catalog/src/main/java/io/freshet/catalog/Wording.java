package io.freshet.catalog;

import io.freshet.core.codec.Tag;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How a stored query's text was read, so that it means the same under any search path and after any renaming.
 *
 * @param editions those of the {@link InlinedQuery inlined queries} that its plan holds, at any depth
 * @param renamesColumns whether a list gave its results other names than the text does
 * @param fixesTime true if the text has a literal such as {@code 'today'}, which was read when it was written. Otherwise null, as it is for all
 *     that were written before version 6.
 */
public record Wording(
        List<Mention> mentions,
        List<Long> editions,
        boolean renamesColumns,
        @Nullable Boolean fixesTime) {
    /** For a query of an earlier release, whose names without a schema are in {@code public}. */
    public static final Wording NONE = new Wording(List.of(), List.of(), false, null);

    /**
     * A name between two offsets of the text.
     *
     * @param meant the full name that its object had then
     * @param inlined the id of its object, or null for a table or a materialized view
     */
    public record Mention(
            int start,
            int end,
            Use use,
            QualifiedName meant,
            @Nullable Long inlined) {}

    public enum Use {
        @Tag(1)
        RELATION,
        @Tag(2)
        RELATION_WITH_ALIAS,
        @Tag(3)
        CALL,
        /** In a literal of {@code regnamespace}. */
        @Tag(4)
        SCHEMA,
        /** An index or a role in a literal, which doesn't keep it from being dropped. */
        @Tag(5)
        UNHELD;

        public boolean isOfRelation() {
            return this == RELATION || this == RELATION_WITH_ALIAS;
        }
    }

    /** For a text that has just been bound: whether the same text meant another time when it was written before. */
    public boolean mayFixTime() {
        return fixesTime != null;
    }

    public Optional<Mention> at(int start) {
        return mentions.stream().filter(mention -> mention.start == start).findFirst();
    }

    /** The plain views and functions that the text itself names. */
    public Stream<Long> inlined() {
        return idsOf(use -> use.isOfRelation() || use == Use.CALL);
    }

    /** Those, and the schemas in its literals. */
    public Stream<Long> held() {
        return idsOf(use -> use != Use.UNHELD);
    }

    private Stream<Long> idsOf(Predicate<Use> wanted) {
        return mentions.stream()
                .filter(mention -> wanted.test(mention.use))
                .flatMap(mention -> Stream.ofNullable(mention.inlined));
    }

    /** Whether the text itself names this relation. */
    public boolean names(Reference reference) {
        return mentions.stream().anyMatch(mention -> mention.use.isOfRelation() && reference.isCalled(mention.meant));
    }
}
