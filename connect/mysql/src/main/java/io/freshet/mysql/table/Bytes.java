package io.freshet.mysql.table;

/** Unsigned numbers of up to eight bytes. */
public final class Bytes {
    private Bytes() {}

    public static long little(byte[] data, int at, int length) {
        long value = 0;
        for (int i = at + length - 1; i >= at; i--) {
            value = value << Byte.SIZE | Byte.toUnsignedInt(data[i]);
        }
        return value;
    }

    static long big(byte[] data, int at, int length) {
        long value = 0;
        for (int i = at; i < at + length; i++) {
            value = value << Byte.SIZE | Byte.toUnsignedInt(data[i]);
        }
        return value;
    }
}
