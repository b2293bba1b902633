package io.freshet.checker.measure;

import io.freshet.checker.cluster.Folders;
import io.freshet.checker.cluster.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** The resident memory and the files of a cluster's nodes, in MB by role. */
public record Footprint(SortedMap<String, Long> memoryMb, SortedMap<String, Long> diskMb) {
    public static Footprint of(List<Node> nodes) throws IOException {
        Footprint footprint = new Footprint(new TreeMap<>(), new TreeMap<>());
        for (Node node : nodes) {
            footprint.memoryMb.merge(node.role(), residentKb(node.pid()) >> 10, Long::sum);
            footprint.diskMb.merge(node.role(), Folders.size(node.folder()) >> 20, Long::sum);
        }
        return footprint;
    }

    private static long residentKb(long pid) throws IOException {
        try {
            return Files.readAllLines(Path.of("/proc/" + pid + "/status")).stream()
                    .filter(line -> line.startsWith("VmRSS:"))
                    .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
                    .sum();
        } catch (NoSuchFileException _) {
            return 0;
        }
    }

    long totalMemoryMb() {
        return total(memoryMb);
    }

    long totalDiskMb() {
        return total(diskMb);
    }

    @Override
    public String toString() {
        return "memory %d MB %s, disk %d MB %s".formatted(total(memoryMb), memoryMb, total(diskMb), diskMb);
    }

    private static long total(SortedMap<String, Long> byRole) {
        return byRole.values().stream().mapToLong(Long::longValue).sum();
    }
}
