/** The authority's gRPC services. They check the caller's role and leave the rest to the node. */
package dev.cenotaph.authority.rpc;
