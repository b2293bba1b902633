package io.freshet.bench.traffic;

import io.freshet.bench.data.Source;
import java.util.List;
import java.util.function.Supplier;

/** One transaction on one source. */
public final class Commit {
    private final List<Change> changes;
    private final Supplier<List<Commit>> sequel;

    private Commit(List<Change> changes, Supplier<List<Commit>> sequel) {
        this.changes = changes;
        this.sequel = sequel;
    }

    static Commit of(Change... changes) {
        return new Commit(List.of(changes), List::of);
    }

    static Commit of(List<Change> changes) {
        return new Commit(changes, List::of);
    }

    /** This commit with something to do once it is acknowledged, which gives the commits that had to wait for it. */
    Commit then(Supplier<List<Commit>> sequel) {
        return new Commit(changes, sequel);
    }

    List<Commit> runSequel() {
        return sequel.get();
    }

    public List<Change> changes() {
        return changes;
    }

    public Source source() {
        return changes.getFirst().table().source();
    }
}
