package io.freshet.gateway.system;

import io.freshet.catalog.Catalog;
import io.freshet.gateway.async.Job;
import io.freshet.pgcatalog.Image;
import io.freshet.pgcatalog.Search;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What one statement has read of the catalog. All its relations and functions get the same. */
final class Readings {
    private final Caller caller;
    private final Job job;
    private @Nullable CompletableFuture<Search> search;

    private Readings(Caller caller, Job job) {
        this.caller = caller;
        this.job = job;
    }

    /** The first use starts from the newest catalog, so it shows what another gateway has just made. */
    static CompletableFuture<Search> search(Caller caller, Job job) {
        return job.local(Readings.class, () -> new Readings(caller, job)).search();
    }

    private CompletableFuture<Search> search() {
        if (search == null) {
            search = caller.cluster().catchUp(job).thenCompose(_ -> {
                Catalog catalog = caller.listedCatalog();
                long role = caller.user().roleIn(catalog);
                List<String> path = caller.searchPath();
                return Image.kept(catalog, role)
                        .map(CompletableFuture::completedFuture)
                        .orElseGet(() -> job.offload(() -> Image.of(catalog, role, SystemCatalog.OBJECTS)))
                        .thenApply(image -> new Search(image, path));
            });
        }
        return search;
    }
}
