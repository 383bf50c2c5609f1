#include "textflag.h"

// Each loop has the kept rows at DI, of which there are DX, and the next of CX rows at SI, with their slots at R8.
// R9 is what the slots refer to, and R10 the table of lanes. This takes the number of entries from BX, and leaves the last slot in Y15.
#define BEGIN \
	XORL         DX, DX; \
	DECQ         BX; \
	VMOVQ        BX, X15; \
	VPBROADCASTD X15, Y15

// This keeps those of 8 rows that the bits of AX name, and goes on to the next, whose slots are so many bytes further.
#define KEEP(bytes) \
	VPMOVSXBD (R10)(AX*8), Y0; \
	VPERMD    (SI), Y0, Y0; \
	VMOVDQU   Y0, (DI)(DX*4); \
	POPCNTL   AX, AX; \
	ADDQ      AX, DX; \
	ADDQ      $32, SI; \
	ADDQ      $bytes, R8; \
	SUBQ      $8, CX; \
	JNZ       loop

// This puts the signs of the words in Y2 and Y4 in AX.
#define SIGNS \
	VMOVMSKPD Y2, AX; \
	VMOVMSKPD Y4, BX; \
	SHLL      $4, BX; \
	ORL       BX, AX

// func within32AVX2(kept *int32, rows []int32, slots *int32, values []int32, least int32, width uint32, table *[256]lanes) (n int)
TEXT ·within32AVX2(SB), NOSPLIT, $0-88
	MOVQ         kept+0(FP), DI
	MOVQ         rows_base+8(FP), SI
	MOVQ         rows_len+16(FP), CX
	MOVQ         slots+32(FP), R8
	MOVQ         values_base+40(FP), R9
	MOVQ         values_len+48(FP), BX
	VBROADCASTSS least+64(FP), Y14
	VBROADCASTSS width+68(FP), Y13
	MOVQ         table+72(FP), R10
	BEGIN

loop:
	VPMINUD    (R8), Y15, Y0
	VPCMPEQD   Y1, Y1, Y1
	VPXOR      Y2, Y2, Y2
	VPGATHERDD Y1, (R9)(Y0*4), Y2
	VPSUBD     Y14, Y2, Y2
	VPMAXUD    Y13, Y2, Y2
	VPCMPEQD   Y13, Y2, Y2
	VMOVMSKPS  Y2, AX
	KEEP(32)
	MOVQ       DX, n+80(FP)
	VZEROUPPER
	RET

// func within64AVX2(kept *int32, rows []int32, slots *int32, values []int64, least int64, width uint64, table *[256]lanes) (n int)
TEXT ·within64AVX2(SB), NOSPLIT, $0-96
	MOVQ         kept+0(FP), DI
	MOVQ         rows_base+8(FP), SI
	MOVQ         rows_len+16(FP), CX
	MOVQ         slots+32(FP), R8
	MOVQ         values_base+40(FP), R9
	MOVQ         values_len+48(FP), BX
	VPBROADCASTQ least+64(FP), Y14
	VPBROADCASTQ width+72(FP), Y13
	MOVQ         table+80(FP), R10
	BEGIN

	// With their signs turned, unsigned words compare as signed ones.
	VPCMPEQD Y0, Y0, Y0
	VPSLLQ   $63, Y0, Y0
	VPXOR    Y0, Y14, Y14
	VPXOR    Y0, Y13, Y13

loop:
	VPMINUD      (R8), Y15, Y0
	VEXTRACTI128 $1, Y0, X5
	VPCMPEQD     Y1, Y1, Y1
	VPCMPEQD     Y3, Y3, Y3
	VPXOR        Y2, Y2, Y2
	VPXOR        Y4, Y4, Y4
	VPGATHERDQ   Y1, (R9)(X0*8), Y2
	VPGATHERDQ   Y3, (R9)(X5*8), Y4
	VPSUBQ       Y14, Y2, Y2
	VPSUBQ       Y14, Y4, Y4
	VPCMPGTQ     Y13, Y2, Y2
	VPCMPGTQ     Y13, Y4, Y4
	SIGNS
	XORL         $255, AX
	KEEP(32)
	MOVQ         DX, n+88(FP)
	VZEROUPPER
	RET

// func flaggedAVX2(kept *int32, rows []int32, slots *int32, flags []byte, table *[256]lanes) (n int, common byte)
TEXT ·flaggedAVX2(SB), NOSPLIT, $0-81
	MOVQ     kept+0(FP), DI
	MOVQ     rows_base+8(FP), SI
	MOVQ     rows_len+16(FP), CX
	MOVQ     slots+32(FP), R8
	MOVQ     flags_base+40(FP), R9
	MOVQ     flags_len+48(FP), BX
	MOVQ     table+64(FP), R10
	BEGIN
	VPCMPEQD Y14, Y14, Y14

loop:
	VPMINUD    (R8), Y15, Y0
	VPCMPEQD   Y1, Y1, Y1
	VPXOR      Y2, Y2, Y2
	VPGATHERDD Y1, (R9)(Y0*1), Y2
	VPAND      Y2, Y14, Y14
	VPSLLD     $24, Y2, Y2
	VMOVMSKPS  Y2, AX
	KEEP(32)

	VEXTRACTI128 $1, Y14, X0
	VPAND        X14, X0, X0
	VPSHUFD      $0x4e, X0, X1
	VPAND        X1, X0, X0
	VPSHUFD      $0xb1, X0, X1
	VPAND        X1, X0, X0
	VMOVD        X0, AX
	MOVQ         DX, n+72(FP)
	MOVB         AX, common+80(FP)
	VZEROUPPER
	RET

// This leaves the bits of the 4 words at an address as the signs of a register. Those beyond the bitmap are not read.
#define BITS(address, to) \
	VMOVDQU    address, Y0; \
	VPSUBQ     Y14, Y0, Y0; \
	VPSRLQ     $6, Y0, Y3; \
	VPCMPGTQ   Y3, Y15, Y1; \
	VPXOR      to, to, to; \
	VPGATHERQQ Y1, (R9)(Y3*8), to; \
	VPANDN     Y13, Y0, Y0; \
	VPSLLVQ    Y0, to, to

// func inBitmapAVX2(kept *int32, rows []int32, words *uint64, blocks []uint64, least uint64, table *[256]lanes) (n int)
TEXT ·inBitmapAVX2(SB), NOSPLIT, $0-88
	MOVQ         kept+0(FP), DI
	MOVQ         rows_base+8(FP), SI
	MOVQ         rows_len+16(FP), CX
	MOVQ         words+32(FP), R8
	MOVQ         blocks_base+40(FP), R9
	VPBROADCASTQ blocks_len+48(FP), Y15
	VPBROADCASTQ least+64(FP), Y14
	MOVQ         table+72(FP), R10
	XORL         DX, DX
	VPCMPEQD     Y13, Y13, Y13
	VPSRLQ       $58, Y13, Y13

loop:
	BITS((R8), Y2)
	BITS(32(R8), Y4)
	SIGNS
	KEEP(64)
	MOVQ DX, n+80(FP)
	VZEROUPPER
	RET

// func greatestAVX2(indexes []int32) uint32
TEXT ·greatestAVX2(SB), NOSPLIT, $0-28
	MOVQ  indexes_base+0(FP), SI
	MOVQ  indexes_len+8(FP), CX
	VPXOR Y0, Y0, Y0
	VPXOR Y1, Y1, Y1

loop:
	VPMAXUD (SI), Y0, Y0
	VPMAXUD 32(SI), Y1, Y1
	ADDQ    $64, SI
	SUBQ    $16, CX
	JNZ     loop

	VPMAXUD      Y1, Y0, Y0
	VEXTRACTI128 $1, Y0, X1
	VPMAXUD      X1, X0, X0
	VPSHUFD      $0x4e, X0, X1
	VPMAXUD      X1, X0, X0
	VPSHUFD      $0xb1, X0, X1
	VPMAXUD      X1, X0, X0
	VMOVD        X0, AX
	MOVL         AX, ret+24(FP)
	VZEROUPPER
	RET
