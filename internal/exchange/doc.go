// Package exchange moves streams of batches between ranks, exactly once and
// in order, over links that may lose frames and between workers that may die.
// Beside them it carries calls, whose request is handled at least once and whose reply is taken at most once.
//
// A sender pushes a stream's first bytes on credit that both ends assume, so a
// pair with one batch needs one frame. Beyond that it offers what it has, and the
// receiver grants what it has room for. The sender holds every batch until the
// round is over. A link that broke and a worker that was replaced are then the
// same case: a receiver asks for a stream again from some batch on.
//
// The invariants:
//
//   - Every frame passes Machine.admit, which alone compares job, incarnation
//     and attempt.
//   - A batch is accepted only if it is the next of its stream and the stream's
//     digest up to it is the sender's. So a replacement can continue its
//     predecessor's stream only by producing the same bytes.
//   - A stream's digest begins with its operation's tag, so no batch of one
//     collective is ever accepted in another.
//   - Memory is bounded whatever the other ranks do: by ReplayBuffer for what is
//     sent, however many streams that is, and for what is received by
//     ReceiveBuffer each for initial credit and for operations that the rank has not reached,
//     and half of it for grants.
//
// Exchange has the lock and the clock, and the collectives and Calls are built on it. It
// drives a Machine, which is the protocol, with no socket, clock or goroutine:
//
//	Machine              admits frames, and hands each to one of its halves
//	  earlyFrames        frames of operations that this rank has not reached
//	  lossHints          peers whose frames may have been lost
//	  sender
//	    sendStream       one stream's cursors
//	    replayBuffer     the batches, in case they are asked for again
//	    schedule         which stream sends next
//	    pacer            how much may be in flight
//	  receiver
//	    receiveStream    one stream's cursors
//	    flowControl      who may send how much
//	    lossRecovery     when to probe, and when to ask for a retransmission
//	    grantQueue       the Grants that are due
//	  caller             this rank's open calls, and when to ask about them
//	  server             other ranks' calls, until their replies are sent
//	  lanes              which request or reply is sent next, within the pacer's window
package exchange
