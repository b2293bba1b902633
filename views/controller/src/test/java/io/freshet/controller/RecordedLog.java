package io.freshet.controller;

import io.freshet.consensus.storage.RaftLog;
import io.freshet.core.codec.Codec;
import io.freshet.runtime.disk.Disk;
import io.freshet.runtime.disk.SegmentLog;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * A real controller's log, and what one release's own code made of it. {@code scripts/keep_logs.py} records them.
 *
 * @param format that release's
 */
record RecordedLog(int format, List<Step> steps) {
    static final List<String> SOURCES = List.of("a", "b");

    private static final Codec<RecordedLog> CODEC = Codec.of(RecordedLog.class);
    private static final Codec<RaftLog.Stored> ENTRIES = Codec.of(RaftLog.Stored.class);
    private static final int VERSIONS_A_CATALOG = 25;

    /**
     * @param version the catalog's, after the command
     * @param catalog now and then, as the release encodes it
     */
    record Step(byte[] command, long version, byte @Nullable [] catalog) {}

    static RecordedLog read(Path file) throws IOException {
        try (InputStream in = new GZIPInputStream(Files.newInputStream(file))) {
            return CODEC.decode(in.readAllBytes());
        }
    }

    /** Takes a stopped voter's folder, a release's format and its jar, and the file to write. */
    public static void main(String[] arguments) throws IOException, ReflectiveOperationException {
        URL[] jar = {Path.of(arguments[2]).toUri().toURL()};
        try (URLClassLoader release = new URLClassLoader(jar, ClassLoader.getPlatformClassLoader());
                OutputStream out = new GZIPOutputStream(Files.newOutputStream(Path.of(arguments[3])))) {
            List<Step> steps = replay(commandsIn(Path.of(arguments[0])), release);
            out.write(CODEC.encode(new RecordedLog(Integer.parseInt(arguments[1]), steps)));
        }
    }

    private static List<byte[]> commandsIn(Path folder) throws ReflectiveOperationException {
        ClassLoader own = Disk.class.getClassLoader();
        Object disk = make(own, "runtime.real.FolderDisk", folder);
        Object files = make(own, "runtime.disk.SegmentFiles", disk, "raft/entries", Integer.MAX_VALUE, 0);
        List<byte[]> commands = new ArrayList<>();
        long reached = 0;
        while (reached < (long) call(files, "lastKey")) {
            for (SegmentLog.Entry entry : ((SegmentLog.Page.Entries) call(files, "read", reached, 1 << 20)).entries()) {
                commands.addAll(ENTRIES.decode(entry.payload()).entry().commands());
                reached = entry.key();
            }
        }
        return commands;
    }

    private static List<Step> replay(List<byte[]> commands, ClassLoader release) throws ReflectiveOperationException {
        Object state = make(release, "controller.ControllerState", SOURCES, (Consumer<Object>) _ -> {});
        Object decoder = codecOf(release, "controller.ControllerState$Command");
        Object encoder = codecOf(release, "plan.Catalog$Snapshot");
        List<Step> steps = new ArrayList<>();
        for (byte[] command : commands) {
            call(state, "apply", call(decoder, "decode", command));
            Object catalog = call(state, "catalog");
            long version = (long) call(catalog, "version");
            boolean isKept = steps.size() == commands.size() - 1
                    || (version % VERSIONS_A_CATALOG == 1 && version > steps.getLast().version);
            steps.add(new Step(
                    command, version, isKept ? (byte[]) call(encoder, "encode", call(catalog, "snapshot")) : null));
        }
        return steps;
    }

    private static Object codecOf(ClassLoader release, String type) throws ReflectiveOperationException {
        return release.loadClass(Codec.class.getName())
                .getMethod("of", Class.class)
                .invoke(null, release.loadClass("io.freshet." + type));
    }

    private static Object make(ClassLoader loader, String type, Object... arguments)
            throws ReflectiveOperationException {
        Constructor<?> constructor = Arrays.stream(
                        loader.loadClass("io.freshet." + type).getDeclaredConstructors())
                .filter(each -> each.getParameterCount() == arguments.length)
                .findFirst()
                .orElseThrow();
        constructor.setAccessible(true);
        return constructor.newInstance(arguments);
    }

    private static Object call(Object target, String name, Object... arguments) throws ReflectiveOperationException {
        Method method = Arrays.stream(target.getClass().getDeclaredMethods())
                .filter(each -> each.getName().equals(name)
                        && each.getParameterCount() == arguments.length
                        && (arguments.length != 1 || each.getParameterTypes()[0].isInstance(arguments[0])))
                .findFirst()
                .orElseThrow();
        method.setAccessible(true);
        return method.invoke(target, arguments);
    }
}
