package io.freshet.bench.traffic;

import io.freshet.bench.data.Weights;
import java.util.List;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The kinds of commit that are sent on the clock, each drawn in proportion to its rate. */
final class Mix {
    /** One kind, with its rate at scale 1. It gives null when it finds no row to work on. */
    record Kind(int perSecond, Supplier<@Nullable Commit> maker) {}

    private final List<Kind> kinds;
    private final Weights weights;

    Mix(Kind... kinds) {
        this.kinds = List.of(kinds);
        this.weights =
                Weights.of(this.kinds.stream().mapToDouble(Kind::perSecond).toArray());
    }

    double perSecond() {
        return kinds.stream().mapToDouble(Kind::perSecond).sum();
    }

    @Nullable
    Commit draw(RandomGenerator random) {
        return kinds.get(weights.draw(random)).maker().get();
    }
}
