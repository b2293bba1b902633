package io.freshet.runtime;

import io.freshet.core.Hashing;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URISyntaxException;
import java.util.HexFormat;
import java.util.Objects;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;

/** Tells this build of Freshet from any other. */
public final class ThisBuild {
    /** The release and a hash of its code, which is the same wherever it is installed. */
    public static final String NAME = describeCode();

    /** The build on this JDK. It is for caches that only their writer can read. */
    public static final String ID = Runtime.version() + " " + NAME;

    private ThisBuild() {}

    /** An installation's jars are in one folder. A library is known by its name, and a module by its files' checksums. */
    private static String describeCode() {
        File own = ownCode();
        if (own.isDirectory()) {
            return "unpackaged";
        }
        long sum = 0;
        for (File jar : Objects.requireNonNull(own.getParentFile().listFiles((_, name) -> name.endsWith(".jar")))) {
            sum += Hashing.combine(jar.getName().hashCode(), jar.getName().startsWith("freshet") ? checksumOf(jar) : 0);
        }
        return own.getName().replaceAll("^\\D+|\\.jar$", "") + "+"
                + HexFormat.of().toHexDigits(sum, 10);
    }

    private static long checksumOf(File jar) {
        try (ZipFile zip = new ZipFile(jar)) {
            return zip.stream()
                    .filter(entry -> !entry.getName().startsWith("META-INF/"))
                    .mapToLong(ZipEntry::getCrc)
                    .sum();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static File ownCode() {
        try {
            return new File(ThisBuild.class
                    .getProtectionDomain()
                    .getCodeSource()
                    .getLocation()
                    .toURI());
        } catch (URISyntaxException e) {
            throw new IllegalStateException("the class path names a file", e);
        }
    }
}
