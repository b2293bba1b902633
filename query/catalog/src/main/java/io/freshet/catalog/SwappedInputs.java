package io.freshet.catalog;

import io.freshet.catalog.Property.SwappedInput;
import io.freshet.core.SqlError;
import io.freshet.core.SqlState;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The dependents that may have been made on another view than the one that they read. See {@link SwappedInput}. While the two have the same
 * rows, only rights and DDL can tell. So a dependent needs the rights of each view that it may belong to, and DDL that would tell is refused.
 */
public final class SwappedInputs {
    private final Catalog catalog;
    private final List<SwappedInput> all;

    SwappedInputs(Catalog catalog) {
        this.catalog = catalog;
        this.all = Stream.concat(catalog.properties(SwappedInput.class), SparedMarks.unconverted(catalog))
                .sorted(Comparator.comparing(swap -> !swap.isSure()))
                .toList();
    }

    /** The views that a stored query which reads this one may have been told to read, the likeliest first. */
    List<Long> statedInputs(long reader, long input) {
        List<SwappedInput> own = all.stream()
                .filter(swap -> swap.object() == reader && swap.input() == input)
                .toList();
        Stream<Long> others = own.stream().map(SwappedInput::other);
        return (own.stream().anyMatch(SwappedInput::isSure) ? others : Stream.concat(Stream.of(input), others))
                .toList();
    }

    boolean involve(long view) {
        return all.stream().anyMatch(swap -> swap.object() == view || swap.input() == view || swap.other() == view);
    }

    /** What ends the doubts about a dependent that a statement states again. */
    public List<CatalogChange> restating(long dependent) {
        return catalog.properties(SwappedInput.class)
                .filter(swap -> swap.object() == dependent)
                .<CatalogChange>map(swap -> new CatalogChange.UnsetProperty(swap.key()))
                .toList();
    }

    /** Fails with 55000 if a statement replaces either view of such a pair, or drops only the one that the dependent reads. */
    public void check(List<Premise> premises, List<CatalogChange> changes) {
        Set<Long> named = Trades.named(premises);
        Set<Long> dropped = Trades.dropped(changes);
        List<Long> replaced = changes.stream()
                .flatMap(Trades::redefined)
                .filter(named::contains)
                .toList();
        Trades trades = new Trades(catalog);
        for (SwappedInput swap : all) {
            if (!dropped.contains(swap.other())
                    && (replaced.contains(swap.other())
                            || replaced.contains(swap.input())
                            || dropped.contains(trades.stated(swap.input())))) {
                CatalogObject dependent = catalog.object(swap.object()).orElseThrow();
                CatalogObject other = catalog.object(swap.other()).orElseThrow();
                throw new SqlError(
                                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                                "a swap under release 0.4.0's rules may have passed what was made on " + other
                                        + " to an identical view",
                                "Drop " + other + " first, which keeps " + dependent + ". Or state " + dependent
                                        + " again, over the view that it should read.")
                        .toException();
            }
        }
    }
}
