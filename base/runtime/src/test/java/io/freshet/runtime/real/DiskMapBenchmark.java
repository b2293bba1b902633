package io.freshet.runtime.real;

import io.freshet.core.Check;
import io.freshet.core.storage.DiskMap;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** {@code DiskMapBenchmark FOLDER ROWS BATCH}: what tables and join indexes ask of a map on disk, in CPU time of all threads. */
final class DiskMapBenchmark {
    private static final int LOOKUPS = 300_000;

    private DiskMapBenchmark() {}

    static void main(String[] arguments) {
        int rows = Integer.parseInt(arguments[1]);
        int batch = Integer.parseInt(arguments[2]);
        DiskMap map = new FolderDisk(Path.of(arguments[0])).newMap();
        SplittableRandom random = new SplittableRandom(1);

        time("load", rows / batch, batch, i -> write(map, IntStream.range(i * batch, (i + 1) * batch)));
        time(
                "update",
                rows / batch / 2,
                batch,
                _ -> write(map, random.ints(batch, 0, rows).distinct()));
        time("settle", 1, rows, _ -> LockSupport.parkNanos(3_000_000_000L));
        DiskMap.Snapshot entries = map.snapshot();
        time("get", LOOKUPS, 1, _ -> Check.notNull(entries.get(keyOf(random.nextInt(rows))), "a row"));
        time("miss", LOOKUPS, 1, _ -> Check.that(entries.get(keyOf(-1 - random.nextInt(rows))) == null, "no row"));
        time("seek", LOOKUPS, 1, _ -> {
            int[] left = {3};
            entries.scan(keyOf(random.nextInt(rows)), null, (_, _) -> --left[0] > 0);
        });
        time("scan", 1, rows, _ -> entries.scan(new byte[0], null, (_, _) -> true));
    }

    private static void write(DiskMap map, IntStream ids) {
        byte[][] keys = ids.mapToObj(DiskMapBenchmark::keyOf)
                .sorted(Arrays::compareUnsigned)
                .toArray(byte[][]::new);
        map.write(writer -> Arrays.stream(keys).forEach(key -> writer.write(key, valueOf(key))));
    }

    private static byte[] keyOf(int id) {
        return ByteBuffer.allocate(2 * Integer.BYTES)
                .putInt(id * 0x9E3779B1)
                .putInt(id)
                .array();
    }

    private static byte[] valueOf(byte[] key) {
        int seed = ByteBuffer.wrap(key).getInt() >>> 1;
        return (seed + "|in_transit|north-east|" + seed % 9973 + "|2027-01-05 0" + seed % 99_991 + "|" + seed / 7)
                .getBytes(StandardCharsets.US_ASCII);
    }

    private static void time(String name, int calls, int entriesEach, IntConsumer call) {
        Duration cpu = cpu();
        long start = System.nanoTime();
        IntStream.range(0, calls).forEach(call);
        double entries = 1000.0 * calls * entriesEach;
        System.out.printf(
                "%-7s %6.2f us of wall time, %6.2f of CPU%n",
                name, (System.nanoTime() - start) / entries, cpu().minus(cpu).toNanos() / entries);
    }

    private static Duration cpu() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
    }
}
