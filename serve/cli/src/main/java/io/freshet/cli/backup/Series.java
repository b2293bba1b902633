package io.freshet.cli.backup;

import static io.freshet.cli.CommandException.require;

import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.Property.Backups;
import io.freshet.cli.status.Admin;
import io.freshet.controller.client.ControllerClient;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletionException;

/** The backups of one history of a cluster, as its catalog knows them. */
public record Series(long id) {
    /** The first to ask for it begins it. */
    static Series of(Admin admin) {
        require(
                isKept(admin),
                "backups in a bucket need cluster version " + Backups.SINCE + ": run freshet versions --raise");
        ControllerClient controller = admin.controller();
        return new Series(Backups.in(controller.refreshCatalog().join())
                .orElseGet(() -> set(controller, new Backups(new SecureRandom().nextLong(), 0)))
                .series());
    }

    /** Begins a new history's series, unless something has. */
    static boolean begin(Admin admin) {
        Backups own = new Backups(new SecureRandom().nextLong(), 0);
        return set(admin.controller(), own).series() == own.series();
    }

    /** For the cluster's metrics. The backup stands without it, and then an alert comes too early at worst. */
    static void noteBackup(Admin admin) {
        try {
            if (isKept(admin)) {
                set(admin.controller(), new Backups(of(admin).id, Instant.now().getEpochSecond()));
            }
        } catch (CompletionException _) {
            // The controller is away.
        }
    }

    @Override
    public String toString() {
        return HexFormat.of().toHexDigits(id, 12);
    }

    private static boolean isKept(Admin admin) {
        return admin.env().current().version().get() >= Backups.SINCE;
    }

    /** Gives what the catalog then has, which is another series if that came first. */
    private static Backups set(ControllerClient controller, Backups backups) {
        return Backups.in(controller
                        .changeCatalog(List.of(new CatalogChange.SetProperty(backups)))
                        .join())
                .orElseThrow();
    }
}
