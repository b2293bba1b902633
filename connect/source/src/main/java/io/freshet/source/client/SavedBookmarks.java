package io.freshet.source.client;

import io.freshet.catalog.access.ScramVerifier;
import io.freshet.consensus.Bookmark;
import io.freshet.core.ClusterVersion;
import io.freshet.core.Hashing;
import io.freshet.core.codec.Codec;
import io.freshet.core.codec.CodecException;
import io.freshet.core.codec.Since;
import io.freshet.runtime.Env;
import io.freshet.runtime.config.ClusterSetting;
import io.freshet.runtime.disk.DiskException;
import io.freshet.runtime.disk.DiskFile;
import io.freshet.source.Lives;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A gateway's bookmarks on its disk, so that a restart makes it forget only its last second. No commit waits for them. The file can be
 * lost or damaged at no other cost.
 */
public final class SavedBookmarks {
    private static final Logger LOG = LoggerFactory.getLogger(SavedBookmarks.class);
    private static final String FILE = "bookmarks";
    private static final String DRAFT = FILE + ".tmp";
    private static final long MOST_BYTES = 16 << 20;

    /** A change is saved at once, unless a save began less than this ago. */
    private static final Duration REST = Duration.ofSeconds(1);

    private static final Codec<Contents> CONTENTS = Codec.of(Contents.class);
    private static final Codec<Sealed> SEALED = Codec.of(Sealed.class);

    /**
     * What was seen of one source.
     *
     * @param joined the epoch in which its newest voter joined. A later source of its name has only newer ones.
     */
    public record Entry(String source, long joined, List<Bookmark> seen) {}

    @Since(Lives.SINCE)
    private record Contents(List<Entry> entries) {}

    @Since(Lives.SINCE)
    private record Sealed(long checksum, byte[] contents) {}

    private final Env env;
    private List<Entry> saved;
    private boolean isSaving;
    private boolean hasFailed;
    private long dueNanos;

    public SavedBookmarks(Env env) {
        this.env = env;
        this.saved = load();
        this.dueNanos = env.nanoTime();
    }

    public List<Entry> entries() {
        return saved;
    }

    /** Call it often. */
    public void offer(Supplier<List<Entry>> latest) {
        List<Entry> entries = isSaving || env.nanoTime() - dueNanos < 0 ? saved : latest.get();
        if (entries.equals(saved) || ClusterVersion.spoken() < Lives.SINCE) {
            return;
        }
        isSaving = true;
        dueNanos = env.nanoTime() + REST.toNanos();
        boolean isQuiet = hasFailed;
        env.offload(() -> save(entries, isQuiet), isSaved -> {
            isSaving = false;
            hasFailed = !isSaved;
            saved = isSaved ? entries : saved;
        });
    }

    private boolean save(List<Entry> entries, boolean isQuiet) {
        byte[] contents = CONTENTS.encode(new Contents(entries));
        try (DiskFile file = env.disk().open(DRAFT)) {
            file.truncate(0);
            file.write(0, ByteBuffer.wrap(SEALED.encode(new Sealed(checksum(contents), contents))));
            file.sync();
            env.disk().rename(DRAFT, FILE);
            return true;
        } catch (DiskException e) {
            if (!isQuiet) {
                LOG.warn("Carrying on without saving how far the sources have got: {}", e.getMessage());
            }
            return false;
        }
    }

    private List<Entry> load() {
        if (env.disk().exists(FILE)) {
            try (DiskFile file = env.disk().open(FILE)) {
                Sealed sealed = SEALED.decode(file.read(0, (int) Math.min(file.size(), MOST_BYTES)));
                if (sealed.checksum() == checksum(sealed.contents())) {
                    return CONTENTS.decode(sealed.contents()).entries();
                }
                LOG.warn("Ignoring the saved bookmarks, which are damaged, or not this cluster's");
            } catch (DiskException | CodecException e) {
                LOG.warn("Ignoring the saved bookmarks: {}", e.getMessage());
            }
        }
        return List.of();
    }

    /** It differs between clusters and their restores, so that a misplaced folder stops no source. */
    private long checksum(byte[] contents) {
        long history = env.config().get(ClusterSetting.HISTORY_BASE);
        long cluster = Hashing.hash(ScramVerifier.hmac(env.config().secret().getBytes(StandardCharsets.UTF_8), FILE));
        return Hashing.combine(Hashing.combine(cluster, history), Hashing.hash(contents));
    }
}
