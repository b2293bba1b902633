package io.freshet.runtime;

import java.io.File;
import java.net.URISyntaxException;

/** Tells this installation of Freshet, on this JDK, from any other. It is for caches that only their writer can read. */
public final class ThisBuild {
    public static final String ID = Runtime.version() + " " + describeCode();

    private ThisBuild() {}

    /** Every module is built and installed together, so one jar speaks for all. */
    private static String describeCode() {
        try {
            File code = new File(ThisBuild.class
                    .getProtectionDomain()
                    .getCodeSource()
                    .getLocation()
                    .toURI());
            return code + " " + code.length() + " " + code.lastModified();
        } catch (URISyntaxException e) {
            throw new IllegalStateException("the class path names a file", e);
        }
    }
}
