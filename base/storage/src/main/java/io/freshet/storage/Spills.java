package io.freshet.storage;

import io.freshet.runtime.Env;
import io.freshet.runtime.disk.DiskException;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Runs the writing of maps off the loop. */
final class Spills {
    private Spills() {}

    static <T> void run(Env env, Supplier<T> writing, Consumer<T> done, Consumer<DiskException> failed) {
        env.<Runnable>offload(
                () -> {
                    try {
                        T written = writing.get();
                        return () -> done.accept(written);
                    } catch (DiskException e) {
                        return () -> failed.accept(e);
                    }
                },
                Runnable::run);
    }
}
