/** Times Freshet's dataflow beside other engines, on one thread. It is no part of the product's build. */
package io.freshet.peers;
