package org.wuhollow.system.faulty;

import java.util.SortedMap;
import com.google.common.base.Suppliers;
import com.google.protobuf.ByteString;
import io.grpc.ManagedChannel;
import io.grpc.StatusException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.MerkleProof;
import org.wuhollow.core.crypto.SignatureDomain;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.core.transaction.Authorization;
import org.wuhollow.core.transaction.Bundle;
import org.wuhollow.core.transaction.BundleEntry;
import org.wuhollow.core.transaction.Endorsement;
import org.wuhollow.core.transaction.KeyEntry;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.node.NodeDirectory;
import org.wuhollow.protocol.ClientRecord;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.EndorseRequest;
import org.wuhollow.protocol.FunctionDefinition;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.OrderingServiceGrpc;
import org.wuhollow.protocol.QueryRequest;
import org.wuhollow.protocol.SessionRequest;
import org.wuhollow.protocol.SessionServiceGrpc;
import org.wuhollow.protocol.SignedProposal;
import org.wuhollow.protocol.SignedQuery;
import org.wuhollow.protocol.SubmitRequest;
import org.wuhollow.transport.OrganizationDirectory;
import org.wuhollow.transport.ReaderCredential;
import org.wuhollow.transport.Transport;
/** Signs results that no peer has computed, with the keys of faulty members. */
final class ForgedBundles {
  private ForgedBundles() {}

  static BundleEntry.Transaction signEntry(Hash networkId, SigningKey clientKey, ByteString proposal, ByteString result) {
    byte[] saltBytes = new byte[Proposal.SALT_BYTES];
    ThreadLocalRandom.current().nextBytes(saltBytes);
    ByteString salt = ByteString.copyFrom(saltBytes);
    Hash id = Proposal.computeTransactionId(networkId, Proposal.computeNonce(salt), proposal);
    return new BundleEntry.Transaction(salt, proposal, clientKey.sign(SignatureDomain.PROPOSAL, networkId, id), result);
  }

  static Bundle endorseEntries(Hash networkId, SortedMap<Integer, SigningKey> keysByPeerId, List<BundleEntry.Transaction> entries) {
    Hash digest = Endorsement.computeSubsetDigest(entries.stream().map(entry -> BundleEntry.computeLeafHash(entry.computeId(networkId), entry.authorization(), entry.result())).toList());
    var subset = new BitSet();
    subset.set(0, entries.size());
    return new Bundle(
        List.copyOf(entries),
        keysByPeerId.entrySet().stream()
            .map(peer -> new Endorsement(peer.getKey(), subset, new MerkleProof(0, 1, ByteString.EMPTY), peer.getValue().sign(SignatureDomain.ENDORSEMENT_ROOT, networkId, digest)))
            .toList());
  }
}
