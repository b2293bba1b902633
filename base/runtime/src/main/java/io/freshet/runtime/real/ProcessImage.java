package io.freshet.runtime.real;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.File;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;

/** Lets a process become another program. It keeps its pid and its children, so whatever supervises it notices nothing. */
public final class ProcessImage {
    private static final int F_SETFD = 2;
    private static final int FD_CLOEXEC = 1;
    private static final int STANDARD_STREAMS = 3;
    private static final int WNOHANG = 1;

    private ProcessImage() {}

    /** Only ever returns by throwing. The command's first word is a path. Every file and socket is closed, and no hook is run. */
    public static void replaceWith(List<String> command) throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment words = arena.allocate(ADDRESS, command.size() + 1L);
            for (int i = 0; i < command.size(); i++) {
                words.setAtIndex(ADDRESS, i, arena.allocateFrom(command.get(i)));
            }
            for (String open : Objects.requireNonNull(new File("/proc/self/fd").list())) {
                int descriptor = Integer.parseInt(open);
                if (descriptor >= STANDARD_STREAMS) {
                    var _ = call(
                            "fcntl",
                            FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT),
                            descriptor,
                            F_SETFD,
                            FD_CLOEXEC);
                }
            }
            var _ = call("execv", FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS), words.get(ADDRESS, 0), words);
        }
        throw new IOException(command.getFirst() + " can't be run");
    }

    /** The exit status of a child that has ended, if an earlier program of this process started it. The JDK reaps only its own. */
    public static OptionalInt reap(long pid) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment word = arena.allocate(JAVA_INT);
            if (call("waitpid", FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS, JAVA_INT), (int) pid, word, WNOHANG)
                    != pid) {
                return OptionalInt.empty();
            }
            int signal = word.get(JAVA_INT, 0) & 0x7f;
            return OptionalInt.of(signal == 0 ? word.get(JAVA_INT, 0) >> 8 : 128 + signal);
        }
    }

    private static int call(String function, FunctionDescriptor descriptor, Object... arguments) {
        try {
            return (int) Libc.function(function, descriptor).invokeWithArguments(arguments);
        } catch (Throwable e) {
            throw new IllegalStateException("could not call " + function, e);
        }
    }
}
