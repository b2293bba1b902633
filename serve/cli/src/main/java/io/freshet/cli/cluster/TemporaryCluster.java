package io.freshet.cli.cluster;

import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.real.FileTrees;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** A cluster that lasts as long as one command. Its nodes stop when it is closed, or on Ctrl-C. */
public final class TemporaryCluster implements AutoCloseable {
    private final LocalCluster cluster;
    private final boolean keepsFiles;
    private boolean isClosed;

    /** Its files go to a new temporary folder, which is deleted at the end, or to {@code keptFolder}, which isn't. */
    public TemporaryCluster(ClusterConfig config, @Nullable Path keptFolder) throws IOException {
        Ports.requireFree(config.nodes());
        keepsFiles = keptFolder != null;
        cluster = LocalCluster.create(keptFolder == null ? Files.createTempDirectory("freshet-") : keptFolder, config);
        cluster.tieNodesToThisProcess();
        Runtime.getRuntime().addShutdownHook(new Thread(this::close));
    }

    public LocalCluster cluster() {
        return cluster;
    }

    public void stopNodes() {
        try {
            cluster.down();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public synchronized void close() {
        if (isClosed) {
            return;
        }
        isClosed = true;
        try {
            cluster.down();
            if (!keepsFiles) {
                FileTrees.delete(cluster.folder().root());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
