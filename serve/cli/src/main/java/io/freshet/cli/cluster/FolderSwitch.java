package io.freshet.cli.cluster;

import io.freshet.runtime.real.Durably;
import io.freshet.runtime.real.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * Replaces the folders of several nodes, all or none. The new ones are built aside, and one rename decides the switch. From then
 * on whoever next starts a node finishes it, so no crash leaves a group with folders of two histories. Hold the cluster's lock.
 */
public final class FolderSwitch {
    private final ClusterFolder cluster;
    private final Path work;

    /** Makes the new folder of a node, which doesn't exist yet. */
    public interface Builder {
        void build(String node, Path folder) throws IOException;
    }

    FolderSwitch(ClusterFolder cluster) {
        this.cluster = cluster;
        this.work = cluster.root().resolve("restoring");
    }

    /** Changes nothing that the nodes see. */
    void prepare(List<String> nodes, Builder builder) throws IOException {
        finish();
        Path drafts = Durably.createFolder(
                Durably.createFolder(work, Durably.PRIVATE_FOLDER).resolve("drafts"));
        try {
            for (String node : nodes) {
                builder.build(node, drafts.resolve(node));
            }
            FileTrees.sync(drafts);
        } catch (IOException | RuntimeException e) {
            FileTrees.delete(work);
            throw e;
        }
    }

    /** The nodes must have been stopped. */
    void decide() throws IOException {
        Durably.move(work.resolve("drafts"), work.resolve("decided"));
    }

    /** Completes a switch that has been decided, and forgets one that has not. */
    void finish() throws IOException {
        Path decided = work.resolve("decided");
        if (Files.exists(decided)) {
            Path old = Durably.createFolder(work.resolve("old"));
            try (Stream<Path> folders = Files.list(decided)) {
                for (Path folder : folders.toList()) {
                    String node = decided.relativize(folder).toString();
                    install(
                            folder,
                            cluster.nodeFolder(node),
                            Files.createTempDirectory(old, node).resolve(node));
                }
            }
        }
        FileTrees.delete(work);
    }

    /** The draft leaves its place last, so this can be repeated from any point. */
    private static void install(Path draft, Path folder, Path discarded) throws IOException {
        if (!Files.exists(folder) || FixedFolders.rename(folder, discarded)) {
            Durably.move(draft, folder);
        } else {
            FixedFolders.clear(folder);
            FixedFolders.copyContents(draft, folder);
            Durably.move(draft, discarded);
        }
    }
}
