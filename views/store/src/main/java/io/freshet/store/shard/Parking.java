package io.freshet.store.shard;

import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/**
 * The views that are stopped, and so may never reach the moment that a {@link Restart} asks for. A parked view can't be leased. It
 * is woken first, and leased only once the controller has logged a bookmark past that. So a log that has it parked, and passes the
 * controller's check, has all that it ever showed.
 *
 * @param waking those that have not been leased since they were woken
 * @param validated those that were parked when the last doubt was answered, or have since arrived from a shard that was certain of them
 */
public record Parking(List<Long> parked, List<Long> waking, List<Long> validated) {
    static final Parking NONE = new Parking(List.of(), List.of(), List.of());

    /** Whether the view is parked, or has not been leased since it was. */
    boolean holds(long view) {
        return parked.contains(view) || waking.contains(view);
    }

    Parking park(List<Long> views) {
        return new Parking(with(parked, views), without(waking, views), validated);
    }

    Parking wake(List<Long> views) {
        return new Parking(
                without(parked, views),
                with(waking, parked.stream().filter(views::contains).toList()),
                validated);
    }

    /** These have been leased, or are gone. */
    Parking leave(Collection<Long> views) {
        return new Parking(without(parked, views), without(waking, views), validated);
    }

    Parking validate() {
        return new Parking(parked, waking, parked);
    }

    Parking arrive(List<Long> certain) {
        return new Parking(parked, waking, with(validated, certain));
    }

    private static List<Long> with(List<Long> some, List<Long> more) {
        return Stream.concat(some.stream(), more.stream()).distinct().toList();
    }

    private static List<Long> without(List<Long> some, Collection<Long> others) {
        return some.stream().filter(view -> !others.contains(view)).toList();
    }
}
