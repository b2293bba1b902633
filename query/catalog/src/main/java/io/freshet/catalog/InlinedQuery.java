package io.freshet.catalog;

import io.freshet.plan.ColumnDef;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The text of a plain view or function. It is bound again in each statement that uses it.
 *
 * @param edition a random number that tells it from the other texts that its object has had
 * @param timeZone the one that its literals are read in; null for UTC
 * @param writtenAt the time that {@code 'now'} in it stands for
 */
public record InlinedQuery(
        long edition,
        String sql,
        Wording wording,
        List<Reference> references,
        boolean usesWholeRows,
        @Nullable String timeZone,
        long writtenAt) {
    /** The ids of the objects that it names. */
    public Stream<Long> inputs() {
        return Stream.concat(
                wording.inlined(), references.stream().filter(wording::names).map(Reference::relation));
    }

    public InlinedQuery mapReferences(UnaryOperator<Reference> change) {
        return new InlinedQuery(
                edition, sql, wording, references.stream().map(change).toList(), usesWholeRows, timeZone, writtenAt);
    }

    /** No type's equality looks at the ids of an enum's labels. */
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof InlinedQuery that
                && edition == that.edition
                && references.equals(that.references)
                && labelIds().equals(that.labelIds());
    }

    @Override
    public int hashCode() {
        return Long.hashCode(edition);
    }

    private List<Long> labelIds() {
        return ColumnDef.labelIds(references.stream()
                .flatMap(input -> input.columns().stream())
                .map(Reference.Column::type)
                .toList());
    }
}
