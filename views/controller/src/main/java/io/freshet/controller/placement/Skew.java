package io.freshet.controller.placement;

import io.freshet.controller.load.HotKey;
import io.freshet.controller.load.RangeLoad;
import io.freshet.controller.load.RunLoad;
import io.freshet.controller.placement.Group.Member;
import java.util.List;
import java.util.stream.Stream;

/**
 * Decides when a group's hot keys are worth spreading. More slices can't help a slice that has one key, but a run that
 * is compiled knowing the key can. That may cost it a stage, so it is done only where one slice really suffers.
 */
final class Skew {
    private static final double EXCESS_CORES = 0.1;

    private static final double BUSIEST_TO_MEAN = 1.25;
    /** Workers report keys at well under this part of a slice's share, so a key near the line moves no run. */
    private static final double SHARE_OF_A_SLICE = 0.4;

    private static final int MOST_KEYS = 32;

    private Skew() {}

    /** The keys for the group's next run: those that its publisher spreads, after any that it should. */
    static List<HotKey> keysToSpread(Group group) {
        Member speaker = group.speaker();
        Stream<HotKey> found = suffers(speaker) ? speaker.load().hotKeys().stream() : Stream.empty();
        return Stream.concat(found.map(HotKey::withoutRate), speaker.run().hotKeys().stream())
                .distinct()
                .limit(MOST_KEYS)
                .toList();
    }

    /** Whether the run lacks some of those keys, and has slices to spread them over. */
    static boolean lacksKeys(Group group, Run run) {
        return run.workers().size() * run.slices() > 1 && !run.hotKeys().containsAll(keysToSpread(group));
    }

    private static boolean suffers(Member member) {
        RunLoad load = member.load();
        int slices = load.ranges().size() * member.run().slices();
        List<RangeLoad> ranges = load.ranges().stream().map(RunLoad.Range::load).toList();
        double mean = ranges.stream().mapToDouble(RangeLoad::dataflowCores).sum() / slices;
        double most =
                ranges.stream().mapToDouble(RangeLoad::busiestSliceCores).max().orElse(0);
        return member.isMeasured()
                && most >= Math.max(mean + EXCESS_CORES, BUSIEST_TO_MEAN * mean)
                && load.hotKeys().stream()
                        .anyMatch(key -> key.rowsPerSecond() >= SHARE_OF_A_SLICE * load.rowsPerSecond() / slices
                                && !member.run().hotKeys().contains(key.withoutRate()));
    }
}
