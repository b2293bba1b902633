package io.freshet.capture;

import io.freshet.capture.log.CaptureProtocol;
import io.freshet.catalog.SourceDef;
import io.freshet.core.storage.DiskMap;
import io.freshet.core.storage.ScratchFile;
import io.freshet.runtime.Env;
import io.freshet.runtime.ForwardingEnv;
import io.freshet.runtime.admin.CatchUpBudget;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.ClusterSetting;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.config.Role;
import io.freshet.runtime.disk.Disk;
import io.freshet.runtime.disk.DiskException;
import io.freshet.runtime.disk.DiskFile;
import io.freshet.source.wire.ReadProtocol;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A loop for one voter or replica of one source, on a node that hosts many. It has protocols and files of its own, and
 * its positions owe nothing to the cluster's history.
 */
final class SourceEnv extends ForwardingEnv {
    private static final String FOLDER = "sources";
    private static final char SEPARATOR = '+';

    private final Env node;
    private final NodeSpec self;
    private final OwnFiles files;
    private final List<Env> forks = new ArrayList<>();
    private volatile boolean closed;

    private SourceEnv(Env node, Env loop, NodeSpec self, String prefix) {
        super(loop);
        this.node = node;
        this.self = self;
        this.files = new OwnFiles(loop.disk(), prefix);
    }

    static SourceEnv voter(Env node, SourceDef source) {
        return new SourceEnv(node, loopOf(node, source, "voter"), node.self(), prefixOf(source) + "voter" + SEPARATOR);
    }

    static SourceEnv replica(Env node, SourceDef source) {
        NodeSpec host = node.self();
        NodeSpec self = new NodeSpec(
                host.name(),
                Role.REPLICA,
                source.name(),
                0,
                host.host(),
                host.port(),
                0,
                0,
                host.machine(),
                host.zone(),
                host.joined(),
                false);
        return new SourceEnv(node, loopOf(node, source, "replica"), self, prefixOf(source) + "replica" + SEPARATOR);
    }

    /** Deletes the files of every source but these. */
    static void deleteFilesExcept(Disk disk, Collection<SourceDef> kept) {
        for (String file : disk.list(FOLDER)) {
            if (kept.stream().noneMatch(source -> file.startsWith(prefixOf(source)))) {
                disk.delete(FOLDER + "/" + file);
            }
        }
    }

    /** What a source's files take. */
    static long bytesOf(Disk disk, SourceDef source) {
        long bytes = 0;
        for (String name : disk.list(FOLDER)) {
            if (name.startsWith(prefixOf(source))) {
                try (DiskFile file = disk.open(FOLDER + "/" + name)) {
                    bytes += file.size();
                }
            }
        }
        return bytes;
    }

    @Override
    public NodeSpec self() {
        return self;
    }

    @Override
    public ClusterConfig config() {
        ClusterConfig config = super.config();
        return config.get(ClusterSetting.HISTORY_BASE) == 0
                ? config
                : config.withSetting(ClusterSetting.HISTORY_BASE.name(), 0);
    }

    @Override
    public long mapMemoryBytes() {
        return node.mapMemoryBytes();
    }

    @Override
    public Disk disk() {
        return files;
    }

    /** Work that is still running when the guest leaves finds its files closed, which must not stop the node. */
    @Override
    public <T extends @Nullable Object> void offload(Supplier<T> work, Consumer<T> done) {
        super.<Runnable>offload(
                () -> {
                    try {
                        T result = work.get();
                        return () -> done.accept(result);
                    } catch (DiskException e) {
                        if (closed) {
                            return () -> {};
                        }
                        throw e;
                    }
                },
                Runnable::run);
    }

    /** It ends with this loop. */
    @Override
    public Env fork(String name) {
        forks.add(super.fork(name));
        return forks.getLast();
    }

    @Override
    public void close() {
        closed = true;
        forks.forEach(fork -> fork.execute(fork::close));
        super.close();
        files.closeAll();
        files.reclaimMaps();
    }

    /** Readers know a source only by its name. All else goes by its id, which a later source of that name won't have. */
    private static Env loopOf(Env node, SourceDef source, String job) {
        return withInstances(
                node.fork(source.name() + "-" + job),
                protocol -> !CatchUpBudget.isItsProtocol(protocol),
                protocol -> protocol.equals(ReadProtocol.PROTOCOL) || protocol.equals(ReadProtocol.PUSH)
                        ? source.name()
                        : CaptureProtocol.instanceOf(source));
    }

    private static String prefixOf(SourceDef source) {
        return CaptureProtocol.instanceOf(source) + SEPARATOR;
    }

    /** A {@link Disk} lists only one folder at a time, so all guests' files are in one, where leftovers can be found. */
    private static final class OwnFiles implements Disk {
        private final Disk disk;
        private final String prefix;
        private final Set<DiskFile> opened =
                Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));

        OwnFiles(Disk disk, String prefix) {
            this.disk = disk;
            this.prefix = prefix;
        }

        void closeAll() {
            List.copyOf(opened).forEach(DiskFile::close);
        }

        @Override
        public DiskFile open(String path) {
            DiskFile file = disk.open(pathOf(path));
            opened.add(file);
            return file;
        }

        @Override
        public long writtenMicros(String path) {
            return disk.writtenMicros(pathOf(path));
        }

        @Override
        public boolean exists(String path) {
            return disk.exists(pathOf(path));
        }

        @Override
        public List<String> list(String folder) {
            String start = nameOf(folder) + SEPARATOR;
            return disk.list(FOLDER).stream()
                    .filter(name -> name.startsWith(start) && name.indexOf(SEPARATOR, start.length()) < 0)
                    .map(name -> name.substring(start.length()))
                    .toList();
        }

        @Override
        public void rename(String from, String to) {
            disk.rename(pathOf(from), pathOf(to));
        }

        @Override
        public void delete(String path) {
            disk.delete(pathOf(path));
        }

        @Override
        public long freeBytes() {
            return disk.freeBytes();
        }

        @Override
        public DiskMap newMap() {
            return disk.newMap();
        }

        @Override
        public List<DiskMap.SavedFile> saveMap(DiskMap map, String path) {
            return disk.saveMap(map, pathOf(path));
        }

        @Override
        public @Nullable DiskMap openMap(String path, List<DiskMap.SavedFile> files) {
            return disk.openMap(pathOf(path), files);
        }

        @Override
        public void reclaimMaps() {
            disk.reclaimMaps();
        }

        @Override
        public ScratchFile newFile() {
            return disk.newFile();
        }

        @Override
        public void saveFile(ScratchFile file, String path) {
            disk.saveFile(file, pathOf(path));
        }

        @Override
        public ScratchFile openFile(String path) {
            return disk.openFile(pathOf(path));
        }

        private String nameOf(String path) {
            return prefix + path.replace('/', SEPARATOR);
        }

        private String pathOf(String path) {
            return FOLDER + "/" + nameOf(path);
        }
    }
}
