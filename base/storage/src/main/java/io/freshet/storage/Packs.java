package io.freshet.storage;

import io.freshet.core.storage.DiskMap;
import io.freshet.runtime.Env;
import io.freshet.runtime.disk.Disk;
import io.freshet.runtime.disk.DiskException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Spills many small maps at once, into one map on disk: a pack. A pack is written once. A member that spills again is
 * written whole into another, so members leave, and those of a pack that is mostly left are moved on too.
 */
final class Packs {
    /** A pack whose members are less than this share of what they were is given up. */
    private static final int SPARSE_SHARE = 4;

    /** The most that each pack's members have been seen to take of it. */
    private Map<DiskMap, Long> peakBytes = Map.of();

    /** Takes stock of the maps that have no files of their own, and returns those in packs that are mostly left. */
    List<SpillingMap> stragglers(List<SpillingMap> maps) {
        Map<DiskMap, Long> used = new HashMap<>();
        for (SpillingMap map : maps) {
            DiskMap pack = map.onDisk();
            if (pack != null) {
                used.merge(pack, map.byteSize(), Long::sum);
            }
        }
        Map<DiskMap, Long> peaks = new HashMap<>(used);
        peaks.replaceAll((pack, bytes) -> Math.max(bytes, peakBytes.getOrDefault(pack, 0L)));
        peakBytes = peaks;
        return used.isEmpty()
                ? List.of()
                : maps.stream()
                        .filter(map -> used.getOrDefault(map.onDisk(), 0L) * SPARSE_SHARE
                                < peaks.getOrDefault(map.onDisk(), 0L))
                        .toList();
    }

    /** Those that free most memory, until they would free half of the limit, or have twice the limit to write. */
    static List<SpillingMap> choose(List<SpillingMap> candidates, long limitBytes) {
        record Weighed(SpillingMap map, long heapBytes) {}
        List<SpillingMap> chosen = new ArrayList<>();
        long freed = 0;
        long written = 0;
        for (Weighed next : candidates.stream()
                .map(map -> new Weighed(map, map.heapBytes()))
                .sorted(Comparator.comparingLong(Weighed::heapBytes).reversed())
                .toList()) {
            if (freed > limitBytes / 2 || written > 2 * limitBytes) {
                break;
            }
            chosen.add(next.map);
            freed += next.heapBytes;
            written += next.map.byteSize();
        }
        return chosen;
    }

    /** Writes a new pack, off the loop. The maps can be used meanwhile. No other spill is under way. */
    static void spill(Env env, List<SpillingMap> maps, Runnable done, Consumer<DiskException> failed) {
        List<MapImage> images = maps.stream().map(SpillingMap::freeze).toList();
        Disk disk = env.disk();
        Spills.<List<Spilled>>run(
                env,
                () -> write(disk.newMap(), images),
                spilled -> {
                    for (int slot = 0; slot < maps.size(); slot++) {
                        maps.get(slot).thaw(spilled.get(slot));
                    }
                    done.run();
                },
                failed);
    }

    private static List<Spilled> write(DiskMap pack, List<MapImage> images) {
        long[] ceilings = new long[images.size()];
        pack.write(writer -> {
            for (int slot = 0; slot < ceilings.length; slot++) {
                ceilings[slot] = Layer.of(images.get(slot)).writeTo(PackSlot.writer(writer, slot));
            }
        });
        List<Spilled> spilled = new ArrayList<>();
        for (int slot = 0; slot < ceilings.length; slot++) {
            MapImage image = images.get(slot);
            spilled.add(new Spilled(new Spilled.Files(pack, slot), image.size(), image.byteSize(), ceilings[slot]));
        }
        return spilled;
    }
}
