package io.freshet.gateway.copy;

import java.nio.charset.Charset;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The checked options of one COPY. Its sets hold places in the COPY's own list of columns.
 *
 * @param defaultText what stands for a column's default, if anything does
 * @param encoding UTF-8, or an encoding with one byte for each character
 */
public record CopyOptions(
        Format format,
        Header header,
        byte delimiter,
        byte quote,
        byte escape,
        byte[] nullText,
        byte @Nullable [] defaultText,
        BitSet forceQuote,
        BitSet forceNull,
        BitSet forceNotNull,
        Charset encoding) {

    /** How records are written. */
    public enum Format {
        TEXT,
        CSV,
        BINARY
    }

    /** Whether the first line names the columns, and whether those names are checked. */
    public enum Header {
        NONE,
        PRESENT,
        MATCH
    }
}
