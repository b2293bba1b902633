package io.freshet.controller.client;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.access.ScramVerifier;
import io.freshet.controller.protocol.CatalogPieces;
import io.freshet.core.Heap;
import io.freshet.core.codec.Codec;
import io.freshet.core.codec.CodecException;
import io.freshet.runtime.Env;
import io.freshet.runtime.config.Role;
import io.freshet.runtime.disk.DiskException;
import io.freshet.runtime.disk.DiskFile;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A gateway's copy of the catalog. It is also kept on disk, so that a gateway that starts while the controller is out
 * of reach can pass the first user's writes on. The file can be lost or damaged at no other cost. It may be of any age, so
 * nobody's password or privileges are taken from it.
 */
final class CatalogCache {
    private static final Logger LOG = LoggerFactory.getLogger(CatalogCache.class);
    private static final String FILE = "catalog.v2";
    private static final String DRAFT = FILE + ".tmp";
    /** Saving or loading takes several times the catalog's size. Only an earlier release can have let one grow past this. */
    private static final long MOST_BYTES = Math.max(48 << 20, Heap.BYTES / 8);

    private static final Duration SAVE_DELAY = Duration.ofMillis(200);
    private static final Codec<Catalog.Snapshot> SNAPSHOT = Codec.of(Catalog.Snapshot.class);
    private static final Codec<Saved> SAVED = Codec.of(Saved.class);

    private record Saved(long checksum, byte[] snapshot) {}

    private record Waiter(long version, Consumer<Catalog> callback) {}

    /** Each leads to the next, so a version is kept only while somebody holds an earlier one. */
    private static final class Version {
        final Catalog catalog;
        volatile @Nullable Version next;

        Version(Catalog catalog) {
            this.catalog = catalog;
        }
    }

    private final Env env;
    private final Consumer<Catalog> listener;
    private final List<Waiter> waiters = new ArrayList<>();
    private volatile Version latest;
    private volatile boolean known;
    private volatile boolean confirmed;
    private boolean saving;

    CatalogCache(Env env, Consumer<Catalog> listener) {
        this.env = env;
        this.listener = listener;
        Optional<Catalog> saved = load(env);
        this.known = saved.isPresent();
        this.latest =
                new Version(saved.orElseGet(() -> Catalog.empty(env.config().foundingSources())));
    }

    Catalog current() {
        return latest.catalog;
    }

    /** What finds a version among this one and those to come. If a broken link has skipped it, an earlier one stands for it. */
    LongFunction<Catalog> versionsFromNow() {
        Version first = latest;
        return wanted -> {
            Version found = first;
            for (Version next = first.next; next != null && next.catalog.version() <= wanted; next = next.next) {
                found = next;
            }
            return found.catalog;
        };
    }

    /** False while there is neither a saved copy nor word from the controller. */
    boolean isKnown() {
        return known;
    }

    /** Whether the controller has sent one since this process started. */
    boolean isConfirmed() {
        return confirmed;
    }

    void replace(Catalog catalog) {
        known = true;
        Version next = new Version(catalog);
        latest.next = next;
        latest = next;
        confirmed = true;
        listener.accept(catalog);
        List<Waiter> waiting = List.copyOf(waiters);
        waiters.clear();
        waiting.forEach(waiter -> whenAt(waiter.version(), waiter.callback()));
        saveSoon();
    }

    /** Calls back once the controller has sent this version or a later one. */
    void whenAt(long version, Consumer<Catalog> callback) {
        if (confirmed && current().version() >= version) {
            callback.accept(current());
        } else {
            waiters.add(new Waiter(version, callback));
        }
    }

    private void saveSoon() {
        if (saving || !hasFolder(env)) {
            return;
        }
        saving = true;
        env.schedule(SAVE_DELAY, () -> {
            Catalog saved = current();
            env.offload(() -> save(saved), () -> {
                saving = false;
                if (current().version() != saved.version()) {
                    saveSoon();
                }
            });
        });
    }

    private void save(Catalog catalog) {
        if (isTooBig(catalog)) {
            return;
        }
        byte[] snapshot = SNAPSHOT.encode(catalog.snapshot());
        try (DiskFile file = env.disk().open(DRAFT)) {
            file.truncate(0);
            file.write(0, ByteBuffer.wrap(SAVED.encode(new Saved(checksum(env, snapshot), snapshot))));
            file.sync();
            env.disk().rename(DRAFT, FILE);
        } catch (DiskException e) {
            LOG.warn("Carrying on without a saved copy of the catalog: {}", e.getMessage());
        }
    }

    private static boolean isTooBig(Catalog catalog) {
        CatalogPieces pieces = new CatalogPieces(catalog);
        long bytes = 0;
        while (bytes <= MOST_BYTES && pieces.hasNext()) {
            bytes += pieces.next().byteSize();
        }
        return bytes > MOST_BYTES;
    }

    /** A command has no folder of its own, and must leave nothing in the user's. */
    private static boolean hasFolder(Env env) {
        return env.self().role() != Role.TOOL;
    }

    private static Optional<Catalog> load(Env env) {
        if (hasFolder(env) && env.disk().exists(FILE)) {
            try (DiskFile file = env.disk().open(FILE)) {
                if (file.size() > MOST_BYTES) {
                    return Optional.empty();
                }
                Saved saved = SAVED.decode(file.read(0, Math.toIntExact(file.size())));
                if (saved.checksum() == checksum(env, saved.snapshot())) {
                    return Optional.of(Catalog.of(SNAPSHOT.decode(saved.snapshot())));
                }
                LOG.warn(
                        "Ignoring the saved copy of the catalog, which is damaged, or not this cluster's or this release's");
            } catch (DiskException | CodecException e) {
                LOG.warn("Ignoring the saved copy of the catalog: {}", e.getMessage());
            }
        }
        return Optional.empty();
    }

    /** It differs from that of earlier formats, and between clusters, so that no write is ever planned for another cluster's table. */
    private static long checksum(Env env, byte[] bytes) {
        CRC32C crc = new CRC32C();
        crc.update(ScramVerifier.hmac(env.config().secret().getBytes(StandardCharsets.UTF_8), "entries"));
        crc.update(bytes);
        return crc.getValue();
    }
}
