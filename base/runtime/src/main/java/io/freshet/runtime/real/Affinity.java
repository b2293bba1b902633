package io.freshet.runtime.real;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.BitSet;

/** The cores of the calling thread, as Linux has them. If it refuses a call, the thread stays where it is. */
final class Affinity implements CoreClaims.Cores {
    /** Room for 4,096 cores. */
    private static final long MASK_BYTES = 512;

    private static final int THIS_THREAD = 0;
    private static final FunctionDescriptor WITH_MASK = FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS);

    private final MethodHandle getCore = Libc.function("sched_getcpu", FunctionDescriptor.of(JAVA_INT));
    private final MethodHandle getMask = Libc.function("sched_getaffinity", WITH_MASK);
    private final MethodHandle setMask = Libc.function("sched_setaffinity", WITH_MASK);

    @Override
    public int current() {
        try {
            return (int) getCore.invokeExact();
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
    }

    @Override
    public BitSet allowed() {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment mask = arena.allocate(MASK_BYTES, Long.BYTES);
            return call(getMask, mask) ? BitSet.valueOf(mask.toArray(JAVA_LONG)) : new BitSet();
        }
    }

    @Override
    public void moveTo(int core) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment all = arena.allocate(MASK_BYTES, Long.BYTES);
            MemorySegment one = arena.allocate(MASK_BYTES, Long.BYTES);
            one.setAtIndex(JAVA_LONG, core / Long.SIZE, 1L << (core % Long.SIZE));
            if (call(getMask, all) && call(setMask, one)) {
                call(setMask, all);
            }
        }
    }

    private static boolean call(MethodHandle function, MemorySegment mask) {
        try {
            return (int) function.invokeExact(THIS_THREAD, MASK_BYTES, mask) == 0;
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
    }
}
