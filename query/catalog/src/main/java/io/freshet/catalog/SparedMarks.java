package io.freshet.catalog;

import io.freshet.catalog.Property.Spared;
import io.freshet.catalog.Property.SwappedInput;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What the {@link Spared} marks mean, which catalogs have up to cluster version 6.
 *
 * <p>Under 0.4.0's rules an identical swap passed the old view's dependents to the new one for good, and marked them with the old view's id.
 * Each later swap of any of their inputs overwrote that. So a marked dependent may have been made on any view that is identical to its input.
 */
public final class SparedMarks {
    private SparedMarks() {}

    /** What 0.4.1 went by, for a catalog that has yet to be converted: the marks whose twins remain. */
    static Stream<SwappedInput> unconverted(Catalog catalog) {
        return catalog.properties(Spared.class)
                .filter(mark -> mark.twin() != 0 && catalog.has(mark.twin()))
                .flatMap(mark -> swapsOf(mark, catalog));
    }

    /** A mark without a twin is on what PostgreSQL would have dropped, so that may go on reading what it does. */
    public static Stream<SwappedInput> swapsOf(Spared mark, Catalog catalog) {
        long dependent = mark.object();
        boolean isAsMade = catalog.versionOf(dependent) == 0;
        Trades trades = new Trades(catalog);
        return inputsOf(dependent, catalog)
                .filter(_ -> mark.twin() != 0)
                .flatMap(input -> lookalikesOf(input, catalog)
                        .filter(other -> !other.equals(input) && other != trades.stated(input))
                        .filter(other -> !isOfAnotherSwap(other, input, catalog))
                        .map(other -> new SwappedInput(dependent, input, other, isAsMade && other == mark.twin())));
    }

    /** Whether the marks show that a view has traded places with a third, and not with this input. */
    private static boolean isOfAnotherSwap(long view, long input, Catalog catalog) {
        Set<Long> lookalikes = lookalikesOf(input, catalog).collect(Collectors.toSet());
        Set<Long> partners = new HashSet<>();
        catalog.properties(Spared.class)
                .filter(mark -> lookalikes.contains(mark.twin()))
                .forEach(mark -> inputsOf(mark.object(), catalog)
                        .filter(lookalikes::contains)
                        .forEach(read -> {
                            if (read == view || mark.twin() == view) {
                                partners.add(read == view ? mark.twin() : read);
                            }
                        }));
        return !partners.isEmpty() && !partners.contains(input);
    }

    private static Stream<Long> inputsOf(long dependent, Catalog catalog) {
        return Stream.of(
                        catalog.viewOfRelation(dependent).stream().flatMap(Dependents::inputsOf),
                        catalog.inlined(dependent).stream()
                                .flatMap(each -> each.query().inputs()),
                        catalog.sink(dependent).stream().map(SinkDef::relation))
                .flatMap(ids -> ids)
                .distinct();
    }

    /** Materialized views count even while they are planned again, one after the other. */
    private static Stream<Long> lookalikesOf(long input, Catalog catalog) {
        return Stream.concat(
                catalog.viewOfRelation(input).stream()
                        .flatMap(view -> catalog.views().stream()
                                .filter(other -> view.sql().equals(other.sql())
                                        && view.words()
                                                .mentions()
                                                .equals(other.words().mentions()))
                                .map(ViewDef::relation)),
                catalog.inlined(input).stream()
                        .flatMap(view -> catalog.inlined().stream()
                                .filter(other -> Twins.areAlike(view, other))
                                .map(InlinedDef::id)));
    }
}
