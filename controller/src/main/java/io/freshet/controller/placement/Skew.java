package io.freshet.controller.placement;

import io.freshet.controller.load.HotKey;
import io.freshet.controller.load.RunLoad;
import io.freshet.controller.placement.Group.Member;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.stream.Stream;

/**
 * Decides when a group's hot keys are worth spreading. More ranges can't help a range that has one key, but a run that
 * is compiled knowing the key can. That may cost it a stage, so it is done only where one range really suffers.
 */
final class Skew {
    /** Only the operators' time counts, since range 0 of a wide run is always the busiest, for its publishing. */
    private static final double EXCESS_CORES = 0.1;

    private static final double BUSIEST_TO_MEAN = 1.25;
    /** Workers report keys at well under this part of a range's share, so a key near the line moves no run. */
    private static final double SHARE_OF_A_RANGE = 0.4;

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

    /** Whether the run lacks some of those keys, and has ranges to spread them over. */
    static boolean lacksKeys(Group group, Run run) {
        return run.workers().size() > 1 && !run.hotKeys().containsAll(keysToSpread(group));
    }

    private static boolean suffers(Member member) {
        RunLoad load = member.load();
        int ranges = load.ranges().size();
        DoubleSummaryStatistics cores = load.ranges().stream()
                .mapToDouble(range -> range.load().dataflowCores())
                .summaryStatistics();
        return member.isMeasured()
                && cores.getMax() >= Math.max(cores.getAverage() + EXCESS_CORES, BUSIEST_TO_MEAN * cores.getAverage())
                && load.hotKeys().stream()
                        .anyMatch(key -> key.rowsPerSecond() >= SHARE_OF_A_RANGE * load.rowsPerSecond() / ranges
                                && !member.run().hotKeys().contains(key.withoutRate()));
    }
}
