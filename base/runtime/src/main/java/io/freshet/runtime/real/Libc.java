package io.freshet.runtime.real;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/** Linux's C library. Linking takes a while, so only a process that needs a function should ask for it. */
final class Libc {
    static final boolean IS_PRESENT = "Linux".equals(System.getProperty("os.name"));

    private Libc() {}

    @SuppressWarnings("restricted") // Each caller answers for its descriptor.
    static MethodHandle function(String name, FunctionDescriptor descriptor, Linker.Option... options) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor, options);
    }
}
