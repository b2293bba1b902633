package io.freshet.worker;

import io.freshet.dataflow.Limits;
import io.freshet.dataflow.operator.Timesheet;
import io.freshet.dataflow.state.Overflow;
import io.freshet.runtime.Env;
import io.freshet.runtime.config.ClusterSetting;

/** What the settings allow one key range. */
final class RangeLimits {
    /** Two of a table's longest rows. Every store and gateway holds several copies of a row while it travels. */
    private static final int VIEW_ROW_BYTES = 33 << 20;

    private RangeLimits() {}

    static Limits of(Env env, Refresh.Ending ending, Overflow overflow) {
        return new Limits(
                stateBytes(env),
                ending::checkpoint,
                env.config().get(ClusterSetting.WORKER_JOIN_ROWS),
                overflow,
                VIEW_ROW_BYTES,
                new Timesheet.Clocks(env::nanoTime, env::cpuNanos));
    }

    /** A join that explodes must fail its own run before it takes the worker, and every other run there, with it. */
    static long stateBytes(Env env) {
        return env.config().get(ClusterSetting.WORKER_RANGE_MEMORY_BYTES);
    }

    static Overflow overflowOf(Env env, Refresh.Ending ending) {
        long mostRoom = Math.min(env.mapMemoryBytes(), StateBudget.spillLineOf(stateBytes(env)));
        return new Overflow(
                env.disk(),
                work -> env.offload(work, () -> {}),
                () -> Math.min(mostRoom, ending.roomBytes()),
                env.config().get(ClusterSetting.WORKER_STRUCTURE_BYTES),
                env.config().get(ClusterSetting.WORKER_RANGE_DISK_BYTES));
    }
}
