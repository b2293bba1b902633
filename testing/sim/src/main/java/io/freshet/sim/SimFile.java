package io.freshet.sim;

import java.util.Arrays;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The bytes of a simulated file, and which of them would survive a power loss. */
final class SimFile {
    private byte[] data = new byte[0];
    private int size;
    private int firstUnsynced;
    // Kept only once something synced has been overwritten or cut off, which appends never do.
    private byte @Nullable [] lastSynced;

    int size() {
        return size;
    }

    byte[] read(int position, int length) {
        int start = Math.min(position, size);
        return Arrays.copyOfRange(data, start, start + Math.min(length, size - start));
    }

    void write(int position, byte[] bytes) {
        touch(position);
        size = Math.max(size, position + bytes.length);
        if (size > data.length) {
            data = Arrays.copyOf(data, Math.max(size, data.length * 2));
        }
        System.arraycopy(bytes, 0, data, position, bytes.length);
    }

    void truncate(int newSize) {
        if (newSize < size) {
            touch(newSize);
            size = newSize;
        }
    }

    void sync() {
        firstUnsynced = size;
        lastSynced = null;
    }

    /** Keeps none, some or all of the unsynced changes, and sometimes leaves a hole in those that it keeps. */
    void losePower(RandomGenerator random) {
        if (lastSynced != null && random.nextBoolean()) {
            data = lastSynced;
            size = data.length;
        } else if (firstUnsynced < size) {
            int syncedSize = lastSynced == null ? firstUnsynced : Math.min(size, lastSynced.length);
            size = random.nextInt(3) == 0 ? syncedSize : random.nextInt(syncedSize, size + 1);
            if (firstUnsynced < size && random.nextBoolean()) {
                int holeStart = random.nextInt(firstUnsynced, size);
                Arrays.fill(data, holeStart, random.nextInt(holeStart, size) + 1, (byte) 0);
            }
        }
        sync();
    }

    void flipBit(RandomGenerator random) {
        int at = random.nextInt(size);
        data[at] = (byte) (data[at] ^ (1 << random.nextInt(Byte.SIZE)));
    }

    SimFile copy() {
        SimFile copy = new SimFile();
        copy.write(0, read(0, size));
        copy.sync();
        return copy;
    }

    private void touch(int position) {
        if (position < firstUnsynced) {
            if (lastSynced == null) {
                lastSynced = Arrays.copyOf(data, firstUnsynced);
            }
            firstUnsynced = position;
        }
    }
}
