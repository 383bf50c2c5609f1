#include "go_asm.h"
#include "textflag.h"

#define TABLE(field) (spelling_vectors+field)(R8)

// LETTERS writes the 32 letters at SI to DX. Each half of a vector has 16 of them.
#define LETTERS \
	VMOVDQU     (SI), X0; \
	VINSERTI128 $1, (SI)(R13*2), Y0, Y0; \
	VPSHUFB     Y9, Y0, Y1; \
	VPSHUFB     Y10, Y0, Y0; \
	VPMULLW     Y11, Y1, Y1; \
	VPMULLW     Y11, Y0, Y0; \
	VPSRLW      X12, Y1, Y1; \
	VPSRLW      X12, Y0, Y0; \
	VPACKUSWB   Y0, Y1, Y0; \
	VPSHUFB     Y0, Y4, Y1; \
	VPSHUFB     Y0, Y5, Y2; \
	VPSLLW      $3, Y0, Y8; \
	VPBLENDVB   Y8, Y2, Y1, Y1; \
	VPSHUFB     Y0, Y6, Y2; \
	VPSHUFB     Y0, Y7, Y3; \
	VPBLENDVB   Y8, Y3, Y2, Y2; \
	VPSLLW      $2, Y0, Y8; \
	VPBLENDVB   Y8, Y2, Y1, Y1; \
	VMOVDQU     Y1, (DX)

TEXT ·readSpelledAVX2(SB), NOSPLIT, $0-144
	MOVQ           s+0(FP), R8
	MOVQ           dst_base+8(FP), DI
	MOVQ           tags_base+64(FP), R9
	MOVQ           cursors_base+112(FP), R10
	MOVQ           ends_base+40(FP), R11
	MOVQ           at+32(FP), R12
	MOVQ           spelling_letterBits(R8), R13
	VBROADCASTI128 TABLE(vectorTables_alphabet), Y4
	VBROADCASTI128 TABLE(vectorTables_alphabet+16), Y5
	VBROADCASTI128 TABLE(vectorTables_alphabet+32), Y6
	VBROADCASTI128 TABLE(vectorTables_alphabet+48), Y7
	VBROADCASTI128 TABLE(vectorTables_bytes), Y9
	VBROADCASTI128 TABLE(vectorTables_bytes+16), Y10
	VBROADCASTI128 TABLE(vectorTables_factors), Y11
	MOVQ           $16, AX
	SUBQ           R13, AX
	VMOVQ          AX, X12
	XORQ           CX, CX

next:
	MOVQ    (R9)(CX*8), AX
	CMPQ    AX, (spelling_forms+8)(R8)
	JAE     done
	MOVQ    spelling_forms(R8), BX
	LEAQ    (BX)(AX*4), BX
	MOVBLZX form_prefix(BX), AX
	SHLL    $5, AX
	VMOVDQU spelling_prefixes(R8)(AX*1), Y0
	VMOVDQU Y0, (DI)
	MOVBLZX form_begun(BX), DX
	ADDQ    DI, DX
	MOVQ    (R10)(CX*8), SI
	MOVBLZX form_tail(BX), AX
	ADDQ    SI, AX
	MOVQ    AX, (R10)(CX*8)
	ADDQ    data_base+88(FP), SI
	LETTERS
	MOVBLZX form_length(BX), AX
	ADDQ    AX, DI
	ADDQ    AX, R12
	MOVQ    R12, (R11)(CX*8)
	CMPQ    spelling_groups(R8), $4
	JA      long

counted:
	INCQ CX
	CMPQ CX, tags_len+72(FP)
	JB   next

done:
	MOVQ CX, ret+136(FP)
	VZEROUPPER
	RET

long:
	LEAQ (SI)(R13*4), SI
	ADDQ $32, DX
	LETTERS
	JMP  counted
