package io.freshet.core.storage;

import io.freshet.core.storage.RowMapView.Visitor;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * The entries whose places share their first {@link #depth} bits: records end to end in one array, found through an
 * open-addressed table of slots. A record is the key's length, the value's length, the key and the value. A slot holds
 * a record's place and offset, so that a miss, a resize or a split reads no record.
 *
 * <p>A page that an image may hold is never changed. Its {@link #fork} shares the array of records, and only appends to
 * it, so an image costs its writer a copy of the slots but not of the rows.
 */
final class Page {
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long FREE = 0;
    private static final int MIN_SLOTS = 4;
    private static final int SPREAD = 0x9E3779B1;
    /** Just under three quarters of 1,024 slots, since a split may leave every entry on one side. */
    private static final int MAX_ENTRIES = 752;

    private static final int MAX_BYTES = 128 << 10;
    /** Splitting pages of a few huge rows would deepen the directory without end. */
    private static final int MIN_ENTRIES_TO_SPLIT = 32;

    private static final int FIRST_PLANNED_SHARE = 8;
    private static final int LONG_LENGTH = 0xFF;
    private static final ThreadLocal<byte[]> PACKING = ThreadLocal.withInitial(() -> new byte[MAX_BYTES]);

    final int depth;
    /** The number of images that the map had given out when this page was made. */
    final long epoch;

    private long[] slots;
    private byte[] records;
    private int count;
    private int end;
    private int liveBytes;
    /** Records before this offset may be in an image. */
    private int sharedEnd;

    private boolean hasFork;

    Page(int depth, long epoch) {
        this(depth, epoch, new long[MIN_SLOTS], ByteArrays.EMPTY_ARRAY);
    }

    private Page(int depth, long epoch, long[] slots, byte[] records) {
        this.depth = depth;
        this.epoch = epoch;
        this.slots = slots;
        this.records = records;
    }

    /** The page that takes this one's place in the live map. */
    Page fork(long newEpoch) {
        Page fork = new Page(depth, newEpoch, slots.clone(), records);
        fork.count = count;
        fork.end = end;
        fork.liveBytes = liveBytes;
        fork.sharedEnd = end;
        if (hasFork) {
            // Only one map can append to the shared records.
            fork.compact(0);
        }
        hasFork = true;
        return fork;
    }

    /** Reads what {@link #pack} wrote. */
    static Page unpack(int depth, long epoch, ByteBuffer in) {
        int[] places = new int[in.getInt()];
        int bytes = in.getInt();
        in.asIntBuffer().get(places);
        Page page = new Page(depth, epoch, new long[slotsFor(places.length)], new byte[bytes + bytes / 8]);
        in.position(in.position() + places.length * Integer.BYTES).get(page.records, 0, bytes);
        for (int place : places) {
            page.occupy(slotOf(Integer.toUnsignedLong(place), page.end));
            page.end += page.recordLength(page.end);
        }
        page.count = places.length;
        page.liveBytes = bytes;
        return page;
    }

    /** Writes its count, its size and then {@link #packedBytes} more. */
    void pack(ByteBuffer out) {
        int at = out.putInt(count).putInt(liveBytes).position() + count * Integer.BYTES;
        for (long slot : slots) {
            if (slot != FREE) {
                int length = recordLength(offsetOf(slot));
                out.putInt((int) placeOf(slot));
                out.put(at, records, offsetOf(slot), length);
                at += length;
            }
        }
        out.position(at);
    }

    int packedBytes() {
        return count * Integer.BYTES + liveBytes;
    }

    int count() {
        return count;
    }

    /** The length of its keys and values together. */
    long contentBytes() {
        long bytes = 0;
        for (long slot : slots) {
            if (slot != FREE) {
                bytes += lengthAt(offsetOf(slot)) + lengthAt(afterLength(offsetOf(slot)));
            }
        }
        return bytes;
    }

    /** Sizes a page that has never held an entry. */
    void reserveIfNew(int entries, int bytes) {
        if (records.length == 0 && slots.length == MIN_SLOTS) {
            slots = new long[slotsFor(entries)];
            records = new byte[bytes];
        }
    }

    private static int slotsFor(int entries) {
        return Math.max(MIN_SLOTS, Integer.highestOneBit(entries * 4 / 3 + 1) * 2);
    }

    /** The depth at which so many entries fit their pages with room to spare. */
    static int depthFor(long entries, long bytes) {
        long pages = Math.max(
                Math.ceilDiv(entries, MAX_ENTRIES * 4 / 5),
                Math.min(bytes / (MAX_BYTES * 4 / 5), entries / MIN_ENTRIES_TO_SPLIT));
        return Long.SIZE - Long.numberOfLeadingZeros(Math.max(1, pages) - 1);
    }

    boolean isFull() {
        return count >= MAX_ENTRIES || (liveBytes >= MAX_BYTES && count >= MIN_ENTRIES_TO_SPLIT);
    }

    @Nullable
    Slice get(long place, Slice key) {
        return valueIn(find(place, key));
    }

    /** The value of a slot that {@link #find} gave. */
    @Nullable
    Slice valueIn(int index) {
        return slots[index] == FREE ? null : valueAt(offsetOf(slots[index]));
    }

    /** Reads the memory that a lookup of this place starts with. The result means nothing. */
    int touchSlot(long place) {
        return (int) slots[homeOf(place)];
    }

    /** Reads the lengths of its arrays, each of which is a miss of the cache of its own. */
    int touchArrays() {
        return slots.length + records.length;
    }

    /** Reads the memory that a new record of this length would take. */
    int touchEnd(int length) {
        int last = records.length - 1;
        return last < 0 ? 0 : records[Math.min(end, last)] + records[Math.min(end + length, last)];
    }

    /** Reads the record that a lookup of this place will probably find, or else the end, where it would be put. */
    int touchRecord(long place) {
        int mask = slots.length - 1;
        int index = homeOf(place);
        while (slots[index] != FREE && placeOf(slots[index]) != place) {
            index = (index + 1) & mask;
        }
        int offset = slots[index] == FREE ? end : offsetOf(slots[index]);
        return offset < records.length ? records[offset] : 0;
    }

    /** Returns the length of the value that was replaced, or -1. */
    int put(long place, Slice key, Slice value) {
        int index = find(place, key);
        int replaced = -1;
        if (slots[index] != FREE) {
            int offset = offsetOf(slots[index]);
            Slice old = valueAt(offset);
            replaced = old.length();
            if (replaced == value.length() && offset >= sharedEnd) {
                System.arraycopy(value.data(), value.offset(), records, old.offset(), replaced);
                return replaced;
            }
            vacate(index);
        }
        append(place, key, value);
        return replaced;
    }

    /**
     * Adds an entry unless its key is here, and says whether it did.
     *
     * @param plannedEntries how many it is expected to get, or 0
     * @param plannedBytes how long those records are
     */
    boolean addNew(long place, Slice key, Slice value, int plannedEntries, int plannedBytes) {
        if (slots[find(place, key)] != FREE) {
            return false;
        }
        int length = recordLength(key, value);
        if (length > records.length - end && liveBytes + length < plannedBytes) {
            growAsPlanned(place, length, plannedEntries, plannedBytes);
        }
        append(place, key, value);
        return true;
    }

    /** All pages of a map fill at one pace. Each has a small first size of its own, so they don't all take their memory at one instant. */
    private void growAsPlanned(long place, int wanted, int plannedEntries, int plannedBytes) {
        if (records.length == 0) {
            resize(wanted + (int) ((plannedBytes / FIRST_PLANNED_SHARE * (place & 0xFF)) >> Byte.SIZE));
        } else {
            resize(plannedBytes);
            rehash(Math.max(slots.length, slotsFor(plannedEntries)));
        }
    }

    /** Returns the length of the value that was removed, or -1. */
    int remove(long place, Slice key) {
        int index = find(place, key);
        if (slots[index] == FREE) {
            return -1;
        }
        int removed = valueAt(offsetOf(slots[index])).length();
        removeAt(index);
        return removed;
    }

    void removeAt(int index) {
        vacate(index);
        if (liveBytes < records.length / 4) {
            compact(0);
        }
    }

    /**
     * Adds an entry whose key is not here. Where rows come and go all the time, each new array would outlive a collection and then
     * die in the old generation, so this closes the gaps within the array if no image shares it.
     */
    void addReusingSpace(long place, Slice key, Slice value) {
        int length = recordLength(key, value);
        if (length > records.length - end
                && sharedEnd == 0
                && records.length <= MAX_BYTES
                && length <= records.length - records.length / 8 - liveBytes) {
            byte[] packed = PACKING.get();
            packInto(packed);
            System.arraycopy(packed, 0, records, 0, liveBytes);
            end = liveBytes;
        }
        append(place, key, value);
    }

    void scan(long from, long to, Visitor visitor) {
        for (long slot : slots) {
            if (slot != FREE && placeOf(slot) >= from && placeOf(slot) < to) {
                int offset = offsetOf(slot);
                visitor.visit(keyAt(offset), valueAt(offset));
            }
        }
    }

    /** A page of the next depth with the entries whose next bit is {@code bit}. */
    Page half(int bit, long newEpoch) {
        int shift = Integer.SIZE - 1 - depth;
        LongArrayList kept = new LongArrayList(count);
        for (long slot : slots) {
            if (slot != FREE && (placeOf(slot) >>> shift & 1) == bit) {
                kept.add(slot);
            }
        }

        Page half = new Page(depth + 1, newEpoch, new long[slotsFor(kept.size())], records);
        for (int i = 0; i < kept.size(); i++) {
            long slot = kept.getLong(i);
            half.addSlot(slot);
            half.liveBytes += recordLength(offsetOf(slot));
        }
        half.compact(0);
        return half;
    }

    /**
     * Where the search for a place starts. Each size of table has an order of its own. Otherwise entries that come from a
     * scan of a bigger page, as they do in every big commit and checkpoint, would pile up in one run of slots.
     */
    private int homeOf(long place) {
        return ((int) place * (SPREAD + SPREAD * slots.length)) >>> Integer.numberOfLeadingZeros(slots.length - 1);
    }

    /** The slot that holds the key, or else the free one at which the search ended. */
    int find(long place, Slice key) {
        int mask = slots.length - 1;
        int index = homeOf(place);
        while (slots[index] != FREE
                && (placeOf(slots[index]) != place
                        || !keyAt(offsetOf(slots[index])).equals(key))) {
            index = (index + 1) & mask;
        }
        return index;
    }

    private void append(long place, Slice key, Slice value) {
        int length = recordLength(key, value);
        if (length > records.length - end) {
            compact(length);
        }
        addSlot(slotOf(place, end));
        int at = putLength(putLength(end, key.length()), value.length());
        System.arraycopy(key.data(), key.offset(), records, at, key.length());
        System.arraycopy(value.data(), value.offset(), records, at + key.length(), value.length());
        end += length;
        liveBytes += length;
    }

    private void addSlot(long added) {
        if (++count > slots.length * 3 / 4) {
            rehash(slots.length * 2);
        }
        occupy(added);
    }

    private void rehash(int slotCount) {
        long[] crowded = slots;
        slots = new long[slotCount];
        for (long slot : crowded) {
            if (slot != FREE) {
                occupy(slot);
            }
        }
    }

    private void occupy(long slot) {
        int mask = slots.length - 1;
        int index = homeOf(placeOf(slot));
        while (slots[index] != FREE) {
            index = (index + 1) & mask;
        }
        slots[index] = slot;
    }

    /** Frees a slot, and moves back those after it that a search would no longer reach. */
    private void vacate(int index) {
        count--;
        liveBytes -= recordLength(offsetOf(slots[index]));
        int mask = slots.length - 1;
        int hole = index;
        for (int next = (hole + 1) & mask; slots[next] != FREE; next = (next + 1) & mask) {
            int home = homeOf(placeOf(slots[next]));
            if (((next - home) & mask) >= ((next - hole) & mask)) {
                slots[hole] = slots[next];
                hole = next;
            }
        }
        slots[hole] = FREE;
    }

    /** Moves the live records to a new array, with room for {@code wanted} more bytes and then a quarter more. */
    private void compact(int wanted) {
        int needed = Math.addExact(liveBytes, wanted);
        resize(Math.addExact(needed, needed / 4));
    }

    private void resize(int capacity) {
        byte[] packed = new byte[capacity];
        if (liveBytes == end) {
            System.arraycopy(records, 0, packed, 0, end);
        } else {
            packInto(packed);
        }
        records = packed;
        end = liveBytes;
        sharedEnd = 0;
    }

    private void packInto(byte[] packed) {
        int at = 0;
        for (int index = 0; index < slots.length; index++) {
            if (slots[index] != FREE) {
                int offset = offsetOf(slots[index]);
                int length = recordLength(offset);
                System.arraycopy(records, offset, packed, at, length);
                slots[index] = slotOf(placeOf(slots[index]), at);
                at += length;
            }
        }
    }

    private Slice keyAt(int offset) {
        return new Slice(records, afterLength(afterLength(offset)), lengthAt(offset));
    }

    private Slice valueAt(int offset) {
        int second = afterLength(offset);
        return new Slice(records, afterLength(second) + lengthAt(offset), lengthAt(second));
    }

    private static int recordLength(Slice key, Slice value) {
        return widthOf(key.length()) + widthOf(value.length()) + key.length() + value.length();
    }

    private int recordLength(int offset) {
        int second = afterLength(offset);
        return afterLength(second) - offset + lengthAt(offset) + lengthAt(second);
    }

    private int lengthAt(int at) {
        int first = records[at] & 0xFF;
        return first < LONG_LENGTH ? first : (int) INTS.get(records, at + 1);
    }

    private int afterLength(int at) {
        return at + widthOf(records[at] & 0xFF);
    }

    private int putLength(int at, int length) {
        records[at] = (byte) Math.min(length, LONG_LENGTH);
        if (length >= LONG_LENGTH) {
            INTS.set(records, at + 1, length);
        }
        return at + widthOf(length);
    }

    private static int widthOf(int length) {
        return length < LONG_LENGTH ? 1 : 1 + Integer.BYTES;
    }

    private static long slotOf(long place, int offset) {
        return place << Integer.SIZE | (offset + 1L);
    }

    private static long placeOf(long slot) {
        return slot >>> Integer.SIZE;
    }

    private static int offsetOf(long slot) {
        return (int) slot - 1;
    }
}
