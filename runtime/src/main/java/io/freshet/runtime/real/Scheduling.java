package io.freshet.runtime.real;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.time.Duration;
import java.util.Map;

/** What a process that answers requests asks of Linux's scheduler. It needs no privilege and gives no larger share. */
public final class Scheduling {
    private static final Duration SHORT_TURN = Duration.ofNanos(300_000);
    /** Linking a native call costs a JVM more at its start than a machine this small can spare for each node. */
    private static final int FEW_CORES = 4;

    /** The number of {@code sched_setattr}, which C libraries don't wrap. That of {@code sched_getattr} is the next. */
    private static final Map<String, Long> SET_ATTRIBUTES = Map.of("amd64", 314L, "aarch64", 274L);

    private static final long THIS_THREAD = 0;
    private static final long ATTRIBUTES_BYTES = 48;
    private static final long RUNTIME_OFFSET = 24;

    private Scheduling() {}

    /**
     * Gives this thread, and all that it starts from now on, short turns. Such a thread runs as soon as it is woken, where
     * it would otherwise wait up to 3 ms for a computation on its core. Before Linux 6.12 this does nothing.
     */
    @SuppressWarnings("restricted")
    public static void askForShortTurns() {
        Long setAttributes = SET_ATTRIBUTES.get(System.getProperty("os.arch"));
        if (setAttributes == null
                || !System.getProperty("os.name").equals("Linux")
                || Runtime.getRuntime().availableProcessors() <= FEW_CORES) {
            return;
        }
        Linker linker = Linker.nativeLinker();
        MethodHandle call = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("syscall"),
                FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG),
                Linker.Option.firstVariadicArg(1));
        try (Arena arena = Arena.ofConfined()) {
            // Read first, to keep the policy and priority that the process was given. A refusal leaves all as it was.
            MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
            if ((long) call.invokeExact(setAttributes + 1, THIS_THREAD, attributes, ATTRIBUTES_BYTES, 0L) == 0) {
                attributes.set(JAVA_LONG, RUNTIME_OFFSET, SHORT_TURN.toNanos());
                long _ = (long) call.invokeExact((long) setAttributes, THIS_THREAD, attributes, 0L, 0L);
            }
        } catch (Throwable e) {
            throw new IllegalStateException("a system call can't throw", e);
        }
    }
}
