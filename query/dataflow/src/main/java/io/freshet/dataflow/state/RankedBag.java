package io.freshet.dataflow.state;

import it.unimi.dsi.fastutil.bytes.ByteArrayList;

/** A sorted bag that also knows each key's place, counting every copy. Places mean something only while no count is negative. */
public interface RankedBag extends SortedBag {
    /** Replaces the contents of {@code out} with the key at a place, from 0, among those with this prefix. It must exist. */
    void copyKeyAt(int prefix, long place, ByteArrayList out);
}
