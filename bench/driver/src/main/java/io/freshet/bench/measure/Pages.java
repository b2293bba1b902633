package io.freshet.bench.measure;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.channels.FileChannel;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Asks Linux which pages are in memory. A process or a file that has just gone has none. */
public final class Pages {
    private static final Pattern PROPORTIONAL_KB = Pattern.compile("(?m)^Pss:\\s*(\\d+)");
    private static final MethodHandle MINCORE =
            function("mincore", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, ADDRESS));
    private static final int PAGE_BYTES = call(function("getpagesize", FunctionDescriptor.of(JAVA_INT)));

    private Pages() {}

    /** The process's proportional set size. */
    public static long proportionalBytes(long pid) {
        try {
            Matcher line = PROPORTIONAL_KB.matcher(Files.readString(Path.of("/proc/" + pid + "/smaps_rollup")));
            return line.find() ? Long.parseLong(line.group(1)) << 10 : 0;
        } catch (IOException _) {
            return 0;
        }
    }

    /** How much of the files under a folder is in the page cache. A file with several links counts once. Nothing is read. */
    public static long cachedBytes(Path folder) {
        Map<Object, Long> byFile = new HashMap<>();
        try {
            Files.walkFileTree(folder, new SimpleFileVisitor<>() {
                @Override
                public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
                    if (attributes.isRegularFile()) {
                        byFile.computeIfAbsent(attributes.fileKey(), _ -> cachedBytesOfFile(file));
                    }
                    return FileVisitResult.CONTINUE;
                }

                @Override
                public FileVisitResult visitFileFailed(Path file, IOException gone) {
                    return FileVisitResult.CONTINUE;
                }
            });
        } catch (IOException _) {
            // A folder went while it was listed.
        }
        return byFile.values().stream().mapToLong(Long::longValue).sum();
    }

    private static long cachedBytesOfFile(Path file) {
        try (FileChannel channel = FileChannel.open(file);
                Arena arena = Arena.ofConfined()) {
            MemorySegment bytes = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
            MemorySegment flags = arena.allocate(Math.ceilDiv(bytes.byteSize(), PAGE_BYTES));
            if (flags.byteSize() == 0 || call(MINCORE, bytes, bytes.byteSize(), flags) != 0) {
                return 0;
            }
            long pages = 0;
            for (byte flag : flags.toArray(JAVA_BYTE)) {
                pages += flag & 1;
            }
            return pages * PAGE_BYTES;
        } catch (IOException _) {
            return 0;
        }
    }

    @SuppressWarnings("restricted")
    private static MethodHandle function(String name, FunctionDescriptor signature) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature);
    }

    private static int call(MethodHandle function, Object... arguments) {
        try {
            return (int) function.invokeWithArguments(arguments);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot ask which pages are in memory", e);
        }
    }
}
