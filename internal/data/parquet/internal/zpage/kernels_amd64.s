#include "go_asm.h"
#include "textflag.h"

// A bitWriter is kept in DI (the byte that is being filled), R9 (held) and CX (n).
#define LOAD_WRITER(w) \
	MOVQ bitWriter_buffer(w), DI; \
	ADDQ bitWriter_at(w), DI; \
	MOVQ bitWriter_held(w), R9; \
	MOVQ bitWriter_n(w), CX

#define STORE_WRITER(w) \
	SUBQ bitWriter_buffer(w), DI; \
	MOVQ DI, bitWriter_at(w); \
	MOVQ R9, bitWriter_held(w); \
	MOVQ CX, bitWriter_n(w)

#define FLUSH \
	MOVQ  R9, (DI); \
	MOVL  CX, AX; \
	ANDL  $56, AX; \
	ANDL  $7, CX; \
	SHRXQ AX, R9, R9; \
	SHRL  $3, AX; \
	ADDQ  AX, DI

#define HUFFMAN_CODE(i) \
	MOVBLZX i(SI)(DX*1), AX; \
	MOVL    (R8)(AX*8), BX; \
	SHLXQ   CX, BX, BX; \
	ADDL    4(R8)(AX*8), CX; \
	ORQ     BX, R9

// func huffmanBMI2(w *bitWriter, src []byte, table *huffmanTable) (lengths uint64)
TEXT ·huffmanBMI2(SB), NOSPLIT, $0-48
	MOVQ w+0(FP), R11
	MOVQ src_base+8(FP), SI
	MOVQ src_len+16(FP), DX
	MOVQ table+32(FP), R8
	LOAD_WRITER(R11)
	XORQ R10, R10
	SUBQ $const_codesAtOnce, DX
	JS   done

loop:
	HUFFMAN_CODE(4)
	HUFFMAN_CODE(3)
	HUFFMAN_CODE(2)
	HUFFMAN_CODE(1)
	HUFFMAN_CODE(0)
	ORL  CX, R10
	FLUSH
	SUBQ $const_codesAtOnce, DX
	JNS  loop

done:
	STORE_WRITER(R11)
	MOVQ R10, lengths+40(FP)
	RET

// This looks the bytes of Z0 up in a table of four registers. K1 has their top bits.
#define LOOK_UP(a, b, c, d, out) \
	VMOVDQA64 Z0, out; \
	VMOVDQA64 Z0, Z3; \
	VPERMI2B  b, a, out; \
	VPERMI2B  d, c, Z3; \
	VMOVDQU8  Z3, K1, out

// This joins the 32 codes of a register four by four, and stores their bits and their lengths.
#define JOIN_CODES(z, at) \
	VPSRLW    $12, z, Z3; \
	VPANDD    Z24, z, z; \
	VPSADBW   Z25, Z3, Z6; \
	VMOVDQU64 Z6, (at+128)(R12); \
	VPANDD    Z26, Z3, Z6; \
	VPMADDWD  Z27, Z3, Z3; \
	VPSRLD    $16, z, Z7; \
	VPSLLVD   Z6, Z7, Z7; \
	VPTERNLOGD $0xf8, Z26, z, Z7; \
	VPANDQ    Z28, Z3, Z3; \
	VPSRLQ    $32, Z7, z; \
	VPSLLVQ   Z3, z, z; \
	VPTERNLOGQ $0xf8, Z28, Z7, z; \
	VMOVDQU64 z, at(R12)

#define PUT_JOINED(at) \
	SHLXQ CX, at(R13), BX; \
	ADDL  (at+128)(R13), CX; \
	ORQ   BX, R9; \
	FLUSH

#define PUT_FOUR_JOINED(at) \
	PUT_JOINED(at); \
	PUT_JOINED((at+8)); \
	PUT_JOINED((at+16)); \
	PUT_JOINED((at+24))

// func huffmanAVX512(w *bitWriter, src []byte, table *huffmanTable, order *[64]byte) (lengths uint64)
TEXT ·huffmanAVX512(SB), 0, $576-56
	MOVQ w+0(FP), R11
	MOVQ src_base+8(FP), SI
	MOVQ src_len+16(FP), DX
	MOVQ table+32(FP), R8
	MOVQ order+40(FP), AX
	LOAD_WRITER(R11)
	VMOVDQU64 (AX), Z29
	VMOVDQU64 (huffmanTable_low+0)(R8), Z16
	VMOVDQU64 (huffmanTable_low+64)(R8), Z17
	VMOVDQU64 (huffmanTable_low+128)(R8), Z18
	VMOVDQU64 (huffmanTable_low+192)(R8), Z19
	VMOVDQU64 (huffmanTable_high+0)(R8), Z20
	VMOVDQU64 (huffmanTable_high+64)(R8), Z21
	VMOVDQU64 (huffmanTable_high+128)(R8), Z22
	VMOVDQU64 (huffmanTable_high+192)(R8), Z23
	MOVL      $0x0fff0fff, AX
	VPBROADCASTD AX, Z24
	VPXORD    Z25, Z25, Z25
	VPTERNLOGD $0xff, Z30, Z30, Z30 // the least high byte so far
	VPSRLD    $16, Z30, Z26
	VPSRLW    $15, Z30, Z27
	VPSRLQ    $32, Z30, Z28

	// The joined codes go to the buffer at R12, while those of the turn before are written from the one at R13.
	LEAQ 63(SP), R12
	ANDQ $-64, R12
	LEAQ 256(R12), R13
	MOVQ DX, R10

loop:
	VPERMB   -64(SI)(DX*1), Z29, Z0
	VPMOVB2M Z0, K1
	LOOK_UP(Z16, Z17, Z18, Z19, Z1)
	LOOK_UP(Z20, Z21, Z22, Z23, Z2)
	VPMINUB    Z2, Z30, Z30
	VPUNPCKLBW Z2, Z1, Z4
	VPUNPCKHBW Z2, Z1, Z5
	JOIN_CODES(Z4, 0)
	JOIN_CODES(Z5, 64)
	CMPQ DX, R10
	JEQ  next

put:
	PUT_FOUR_JOINED(0)
	PUT_FOUR_JOINED(32)
	PUT_FOUR_JOINED(64)
	PUT_FOUR_JOINED(96)

next:
	MOVQ R12, AX
	MOVQ R13, R12
	MOVQ AX, R13
	SUBQ $64, DX
	JG   loop
	JEQ  put

	STORE_WRITER(R11)
	VPTESTNMB Z30, Z30, K1
	XORL      AX, AX
	MOVL      $const_noCode, BX
	KORTESTQ  K1, K1
	CMOVLNE   BX, AX
	MOVQ      AX, lengths+48(FP)
	VZEROUPPER
	RET

// This is fseTable.step for the sequence at SI.
#define FSE_STEP(kind, state) \
	MOVBLZX (coded_codes+kind)(SI), AX; \
	MOVL    (kind*fseTable__size+fseTable_codes)(R8)(AX*8), BX; \
	ADDL    state, BX; \
	SHRL    $16, BX; \
	BZHIL   BX, state, R13; \
	SHLXQ   CX, R13, R13; \
	ORQ     R13, R9; \
	ADDL    BX, CX; \
	SHRXL   BX, state, state; \
	ADDL    (kind*fseTable__size+fseTable_codes+4)(R8)(AX*8), state; \
	MOVWLZX (kind*fseTable__size+fseTable_states)(R8)(state*2), state

// func writeSequencesBMI2(s *sequenceWriter, all []coded, tables *[3]fseTable)
TEXT ·writeSequencesBMI2(SB), NOSPLIT, $0-40
	MOVQ s+0(FP), AX
	LOAD_WRITER(AX)
	MOVQ (sequenceWriter_states+8*const_literalLengths)(AX), R10
	MOVQ (sequenceWriter_states+8*const_offsets)(AX), R11
	MOVQ (sequenceWriter_states+8*const_matchLengths)(AX), R12
	MOVQ all_base+8(FP), DX
	MOVQ all_len+16(FP), SI
	MOVQ tables+32(FP), R8
	SHLQ $4, SI
	LEAQ -coded__size(DX)(SI*1), SI
	CMPQ SI, DX
	JB   done

loop:
	FSE_STEP(const_offsets, R11)
	FSE_STEP(const_matchLengths, R12)
	FSE_STEP(const_literalLengths, R10)
	MOVBLZX coded_n(SI), BX
	CMPL    BX, $32            // So many fit beside 7 held bits and the 24 of the codes.
	JA      long

extra:
	SHLXQ CX, coded_extra(SI), R13
	ORQ   R13, R9
	ADDL  BX, CX
	FLUSH
	SUBQ  $coded__size, SI
	CMPQ  SI, DX
	JAE   loop

done:
	MOVQ s+0(FP), AX
	STORE_WRITER(AX)
	MOVQ R10, (sequenceWriter_states+8*const_literalLengths)(AX)
	MOVQ R11, (sequenceWriter_states+8*const_offsets)(AX)
	MOVQ R12, (sequenceWriter_states+8*const_matchLengths)(AX)
	RET

long:
	FLUSH
	JMP extra

// This takes a length's code, counts it, and shifts its extra bits into DX. CX counts those.
#define LENGTH_CODE(kind, length) \
	MOVBLZX (kind*1024)(R9)(length*4), R12; \
	MOVB    R12, (coded_codes+kind)(DI); \
	INCL    (kind*256)(R8)(R12*4); \
	MOVBLZX (kind*1024+1)(R9)(length*4), R12; \
	SHLXQ   R12, DX, DX; \
	ADDL    R12, CX; \
	ORB     (kind*1024+2)(R9)(length*4), DX

// func codeBMI2(all []coded, sequences []sequence, counts *codeCounts, short *[3][256]lengthCode) (done int)
TEXT ·codeBMI2(SB), NOSPLIT, $0-72
	MOVQ all_base+0(FP), DI
	MOVQ sequences_base+24(FP), SI
	MOVQ sequences_len+32(FP), R11
	MOVQ counts+48(FP), R8
	MOVQ short+56(FP), R9

loop:
	MOVL sequence_literals(SI), AX
	MOVL sequence_match(SI), BX
	SUBL $const_leastMatch, BX
	MOVL AX, CX
	ORL  BX, CX
	CMPL CX, $255
	JA   done
	MOVL sequence_offset(SI), DX
	ADDL $const_offsetBias, DX
	BSRL DX, CX
	BTRL CX, DX
	MOVB CX, (coded_codes+const_offsets)(DI)
	INCL (const_offsets*256)(R8)(CX*4)
	LENGTH_CODE(const_matchLengths, BX)
	LENGTH_CODE(const_literalLengths, AX)
	MOVQ DX, coded_extra(DI)
	MOVB CX, coded_n(DI)
	ADDQ $sequence__size, SI
	ADDQ $coded__size, DI
	DECQ R11
	JNZ  loop

done:
	MOVQ sequences_len+32(FP), AX
	SUBQ R11, AX
	MOVQ AX, done+64(FP)
	RET

// func matchAVX2(m *matcher, literals, plain []byte, texts []text, items []item, first uint32) int
TEXT ·matchAVX2(SB), NOSPLIT, $0-120
	MOVQ  m+0(FP), R8
	MOVQ  literals_base+8(FP), DI
	MOVQ  texts_base+56(FP), R9
	MOVQ  texts_len+64(FP), R10
	MOVQ  items_base+80(FP), R11
	VPXOR Y2, Y2, Y2                // lastHead
	XORL  R14, R14                  // lastPlace
	TESTQ R10, R10
	JZ    done

loop:
	// AX = slot, DX = size
	MOVL    text_start(R9), SI
	ADDQ    plain_base+32(FP), SI
	MOVL    (SI), DX
	MOVL    text_slot(R9), AX
	ADDL    $const_lengthBytes, DX

	// R13 = place, BX = was, CX = same
	MOVL      text_place(R9), R13
	MOVL      matcher_places(R8)(AX*4), BX
	MOVL      R13, matcher_places(R8)(AX*4)
	SHLQ      $5, AX
	VMOVDQU   (SI), Y0
	VPCMPEQB  matcher_heads(R8)(AX*1), Y0, Y1
	VMOVDQU   Y0, matcher_heads(R8)(AX*1)
	VPMOVMSKB Y1, CX
	NOTL      CX
	TZCNTL    CX, CX
	CMPL      DX, CX
	CMOVLCS   DX, CX
	XORL      AX, AX
	CMPL      BX, first+104(FP)
	CMOVLCS   AX, CX

	// AX = near
	VPCMPEQB  Y2, Y0, Y1
	VMOVDQA   Y0, Y2
	VPMOVMSKB Y1, AX
	NOTL      AX
	TZCNTL    AX, AX
	CMPL      DX, AX
	CMOVLCS   DX, AX
	LEAL      const_nearBonus(AX), R15
	CMPL      R15, CX
	CMOVLCC   AX, CX
	CMOVLCC   R14, BX
	MOVL      R13, R14
	XORL      AX, AX
	CMPL      CX, $const_lengthBytes
	CMOVLCS   AX, CX
	CMPL      BX, first+104(FP)
	CMOVLCS   AX, CX

	SUBL BX, R13
	MOVL text_item(R9), AX
	LEAQ (AX)(AX*2), AX
	MOVL CX, item_match(R11)(AX*4)
	MOVL R13, item_offset(R11)(AX*4)
	MOVL DX, item_size(R11)(AX*4)

	// The rest are literals.
	ADDQ    CX, SI
	SUBL    CX, DX
	VMOVDQU (SI), Y0
	VMOVDQU Y0, (DI)
	CMPL    DX, $32
	JA      long

next:
	ADDQ DX, DI
	ADDQ $text__size, R9
	DECQ R10
	JNZ  loop

done:
	SUBQ literals_base+8(FP), DI
	MOVQ DI, ret+112(FP)
	VZEROUPPER
	RET

long:
	MOVL $32, AX

more:
	VMOVDQU (SI)(AX*1), Y0
	VMOVDQU Y0, (DI)(AX*1)
	ADDL    $32, AX
	CMPL    AX, DX
	JB      more
	JMP     next
