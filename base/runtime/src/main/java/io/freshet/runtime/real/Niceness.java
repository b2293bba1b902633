package io.freshet.runtime.real;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandleProxies;
import java.util.concurrent.ThreadFactory;
import java.util.function.IntUnaryOperator;

/** Threads that give way to others. The JVM ignores their priorities, so this asks Linux, where niceness is each thread's own. */
final class Niceness {
    private Niceness() {}

    /** Makes daemon threads that are so much nicer than the one that starts them, and numbers them after the prefix. */
    static ThreadFactory threads(String prefix, int niceness) {
        ThreadFactory plain = Thread.ofPlatform().daemon().name(prefix, 1).factory();
        return task -> plain.newThread(() -> {
            if (niceness > 0 && Libc.IS_PRESENT) {
                var _ = Linked.NICE.applyAsInt(niceness);
            }
            task.run();
        });
    }

    private static final class Linked {
        static final IntUnaryOperator NICE = MethodHandleProxies.asInterfaceInstance(
                IntUnaryOperator.class, Libc.function("nice", FunctionDescriptor.of(JAVA_INT, JAVA_INT)));
    }
}
