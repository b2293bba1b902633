package io.freshet.runtime.disk;

import io.freshet.runtime.config.SpokenVersion;
import java.util.List;
import java.util.Optional;

/**
 * The conversion of a folder whose log must be read by the rules of the last release that ran on it. That is right only if its
 * cluster comes straight from that release too, so it stays undecided until the node has met its group.
 */
public final class Conversion {
    private static final String NOTE = "converted-from-";

    private Conversion() {}

    /** The folder's former format, while the conversion is undecided. */
    public static Optional<Integer> undecided(Disk disk) {
        return FolderStamp.of(disk).map(FolderStamp::converting);
    }

    /** The folder's former format, once the conversion stands. */
    public static Optional<Integer> confirmed(Disk disk) {
        return notes(disk).stream().findAny().map(name -> Integer.valueOf(name.substring(NOTE.length())));
    }

    /** Lets an undecided conversion stand. That raises the version, since the release before would misread the log. */
    public static void confirm(Disk disk, SpokenVersion spoken) {
        undecided(disk).ifPresent(format -> {
            disk.open(NOTE + format).close();
            spoken.hear(spoken.own().newest());
            end(disk);
        });
    }

    /** Ends an undecided conversion of a folder that has no log left. */
    public static void abandon(Disk disk) {
        if (undecided(disk).isPresent()) {
            notes(disk).forEach(disk::delete);
            end(disk);
        }
    }

    private static void end(Disk disk) {
        FolderStamp.change(disk, stamp -> new FolderStamp(stamp.version(), null));
    }

    private static List<String> notes(Disk disk) {
        return disk.list("").stream()
                .filter(name -> name.matches(NOTE + "\\d{1,9}"))
                .toList();
    }
}
