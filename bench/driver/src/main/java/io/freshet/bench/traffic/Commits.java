package io.freshet.bench.traffic;

import io.freshet.bench.data.ChorusData;
import io.freshet.bench.data.Dataset;
import io.freshet.bench.data.LumenData;
import io.freshet.bench.data.Workload;
import java.util.List;

/** A workload's endless stream of commits, for any number of threads. It changes the rows that it is given. */
public sealed interface Commits permits Traffic, ChorusTraffic {
    static Commits on(Dataset data) {
        return switch (data) {
            case LumenData lumen -> new Traffic(lumen);
            case ChorusData chorus -> new ChorusTraffic(chorus);
        };
    }

    Workload workload();

    /** The part of all commits that {@link #next} gives. {@link #acknowledge} gives the rest. */
    double scheduledShare();

    /** The next commit that is due on the clock. */
    Commit next();

    /** Notes that a commit is saved, and returns the commits that were waiting for it, which are due at once. */
    List<Commit> acknowledge(Commit commit);
}
