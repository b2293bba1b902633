package io.freshet.store;

import io.freshet.consensus.storage.MemberFiles;
import io.freshet.runtime.Env;
import io.freshet.runtime.config.ClusterSetting;
import io.freshet.runtime.disk.Disk;
import io.freshet.runtime.disk.Inheritance;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An earlier release let views fill a voter's disk, and replaying its log would fill it again. Every view is computed again
 * after an upgrade, so a voter that has no room for them twice starts empty.
 */
final class InheritedFolder {
    private static final Logger LOG = LoggerFactory.getLogger(InheritedFolder.class);
    private static final String PART = "store";

    private InheritedFolder() {}

    static void emptyIfCramped(Env env) {
        Disk disk = env.disk();
        if (!Inheritance.isPending(disk, PART)) {
            return;
        }
        long neededBytes = MemberFiles.byteSize(disk) + env.config().get(ClusterSetting.CONSENSUS_DISK_RESERVE_BYTES);
        if (disk.freeBytes() < neededBytes) {
            LOG.warn(
                    "The views of an earlier release are discarded and filled again, as the disk has under {} MB free.",
                    neededBytes >> 20);
            MemberFiles.erase(disk);
        }
        Inheritance.settle(disk, PART);
    }
}
