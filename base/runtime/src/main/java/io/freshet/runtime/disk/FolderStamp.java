package io.freshet.runtime.disk;

import io.freshet.core.Versions;
import java.util.Comparator;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The version of everything in a node's folder, kept as the name of an empty file, which no torn write or flipped bit can change.
 *
 * @param converting the format before, while a {@link Conversion} is undecided. No earlier release opens such a folder.
 */
public record FolderStamp(int version, @Nullable Integer converting) {
    private static final Pattern NAME = Pattern.compile("format-(\\d{1,9})(?:-from-(\\d{1,9}))?");

    public static synchronized Optional<FolderStamp> of(Disk disk) {
        return disk.list("").stream()
                .map(NAME::matcher)
                .filter(Matcher::matches)
                .map(name -> new FolderStamp(
                        Integer.parseInt(name.group(1)), name.group(2) == null ? null : Integer.valueOf(name.group(2))))
                .max(Comparator.comparingInt(FolderStamp::version));
    }

    /** Changes the stamp by one rename. Any thread may call it. */
    public static synchronized void change(Disk disk, UnaryOperator<FolderStamp> change) {
        FolderStamp before = of(disk).orElse(new FolderStamp(Versions.FIRST, null));
        FolderStamp after = change.apply(before);
        if (!after.equals(before)) {
            before.write(disk);
            disk.rename(before.name(), after.name());
        }
    }

    /** Stamps a folder that has no other stamp. */
    public void write(Disk disk) {
        disk.open(name()).close();
    }

    private String name() {
        return "format-" + version + (converting == null ? "" : "-from-" + converting);
    }
}
